# The defaults of real senders and files

> Current. Right numbers under the defaults of Prometheus, its Operator, OpenTelemetry and Grafana.

## The problem

Vouch was right for a Prometheus that had been set up by our guide. Trials with other programs' default settings gave clean, wrong answers and silent losses.
Each had a note or an option somewhere, and none of those had helped. The rule now is that the default gives the right number.

| input | before | now |
| --- | --- | --- |
| the Prometheus Operator's pair | a sum of 60 for 30 | `prometheus_replica` is a replica label too |
| a hang of 30 s behind a new gateway | 429, at which Prometheus dropped 25,000 of 115,200 samples | 503 |
| OTLP hosts that differ in `host.name` | a rate of 6,008 for 2 | a fallback for `instance` |
| two OTLP scopes with one counter | 182 for 2 | labels where they collide |
| an OTLP restart | an increase of 23 for 120 | a zero at the start time |
| a zero threshold of 0.01 | a median of 5.6e-129 for 0.0056 | it is kept |
| an export of 8.6 MiB | 413, and a count of 1 for 30,001 | 32 MiB are taken, and a refusal is named |
| a new host whose clock is 90 s fast | a sum of 10 for 20 | it is named |
| `evaluation_interval` | 2,400 for 600 in a rule, and 30 for 120 in a subquery | it is honoured |
| Grafana's "Today" | 14,400 for 3,617 | windows keep their start |
| a rule file's second document | dropped | loaded |
| a POST to the data source's URL | deleted series | refused without `--allow-deletion` |

Each row is one change, and has its own reproduction.

## The choices

**Several replica labels.** Comparing every label with a list took decoding a push from 48 to 54 µs up to 61 to 68. Testing the name's length against a bit mask first brought it back: 47 to 51 against 50 to 52, in three alternate runs on a busy machine.

**Which clusters get the fallback for `instance`.** It changes labels, so old clusters must opt in, and all gateways must agree though they keep nothing.
A mark in a server's folder is lost with its disk. A record in the plan's log cannot tell a new cluster from an old one that never had a plan.
The cluster's name is in every reply and backup, and outlasts restores and recoveries, so a new name ends with the format in which it was founded.

**Scopes.** Labelling every series with its scope needs no thought, and is what the specification prefers. But it changes every series of every existing sender, and `a / b` stops matching across libraries.
A stream for each scope would have the roster name collisions, but a Java agent has dozens of scopes, and one that ends would look lost.
So only points that collide are labelled. Such a series changes its labels when its twin first appears, and therefore gets no start zero, which would count its past twice.
Scopes that come in separate requests can be seen only by remembering, so a gateway keeps the last scope of 400,000 metrics. Until it has seen the scope change twice, they still share a series. That was a weak spot, and [the shard now decides](../completeness/sources.md#scopes).

**Large exports.** The first try raised every bound about fourfold. The test of bombs refused that: 3 KiB of gzip took 489 MiB, where 160 are allowed.
Real exports are large for their attributes, which are cheap, so an attribute now counts as a quarter of a message, and the 80,000 points stay.
A refused export becomes an empty batch for each of its producers, which the roster names as limited. If they cannot be read, one made-up producer stands for them for five minutes.
At first its series could have any `instance`, and one such push then withheld every query without an aggregation, and was named for a day. They now have its own name, so a query for one host that was never seen does not name it.

**Fast clocks.** Raising `--max-ahead` to Prometheus's ten minutes would only move the edge, and lengthen the wait at every failover of a counter.
A refused sample is named at the time of its arrival, unless some sender has that series. Then its silence is named anyway, and one stray sample costs no clean answer.

**The step of a subquery.** A setting in the engine would have to be the same in every server and every collector, old ones too. The step is instead written into the text as a query or a rule comes in.
Without `--alerting-config` there is no interval to honour, and groups stay at the documented 15 s.

**"Today".** Evaluating at the future time, as Prometheus does, would read samples that no watermark covers, and leave every plain selector empty. A warning would leave the number wrong.
A cheap first query finds the watermark, and the second has its offsets and windows shortened by the difference. Its text is always new, so it reads raw samples.
`rate` is then that of the time so far, where Prometheus spreads it over the whole day.

## The findings that had no script

| finding | outcome |
| --- | --- |
| Prometheus drops a push at a 421 | Fixed. The check is against web pages, and a push without `Origin` is from none |
| and at a 401 for an expired token | Fixed: 503. A revoked or foreign token still gets 401, which an operator has asked for |
| The OpenTelemetry Collector stops retrying after 5 minutes | The sender's own limit. Our example lifts it |
| The chart has no `--retention-bytes` | Left. A full disk loses nothing that was acknowledged, whereas that flag deletes samples, which only an operator may ask for |
| A target of over 200,000 samples fails even with `sample_limit: 0` | Fixed: a written 0 is no limit. Without one the target is named as failing |
| One Service address for several Alertmanagers | Vouch cannot see behind an address. The guide and the chart now list the pods |
| A dead host's page resolves after a day; a dark depot counts for 15 minutes | Limits: `--retire-after` and `--down-after`. A host that was scrapped sends what a dead one does |
| Grafana's own alerts resolve for a withheld group | A limit of the API, in which a series is there or not. `min_coverage=0` gives Prometheus's behaviour |
| `--memory` ignores `memory.high` | Fixed. The least is still 512 MiB |
| Twice the threads under a CPU quota | Only speed. Not measured |
| gRPC and deltas are not taken, and no page said so | docs/otlp.md does |
| An empty configuration starts a collector in silence | It warns |
| `vouch check` mistook `dash.JSON` and a rule file with a byte order mark, and passed an unreadable dashboard | Fixed. Of 98 variants of three files, none is misread |
| `X-Scope-OrgID` and `extra_label` are ignored | As in Prometheus. Vouch has no tenants |
