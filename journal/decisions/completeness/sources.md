# Sources that nothing tells apart

> Current. Hosts that all scrape `localhost`, senders without a replica label, and OTLP scopes.

## The problem

Three agents that each scraped `localhost:9100` gave a clean sum of 10 for 30, with replica labels or without. Two OTLP scopes in separate requests shared a series until one gateway had seen them alternate,
and for good if each had its own gateway. Two scrapers without a replica label were counted twice, and only the falls of their declared counters were named.

## Senders

| option | why not, or why |
| --- | --- |
| Rename `localhost` after the sender's address, as collectors rename it after their host | A gateway keeps nothing, and an address does not last. One sender behind a pool of addresses would become several hosts, and a retry would be stored twice. |
| A lane for each address | Such a sender would have many lanes, each full of gaps. And two lanes of scrapers are rivals, so one host would hide the other in a clean answer. |
| Name a series whenever its address alternates | A pool does that for every host of a Prometheus. |
| Name only a counter's falls, as before | `node-exporter:9100` in each host's Compose file sends what a pair without labels does, and its sum of gauges is wrong. |
| **Name the whole target once there is proof of two** | It takes no guess at whether the two read one target. The answer says which label to add. |

The state is for each `up`, and not for each series. Without an `up`, a batch's first series stands in. These are the proofs:

| proof | how soon |
| --- | --- |
| An address keeps its pace with another's in between, and the gaps are uneven or the name is a loopback one | at the first sender's next scrape |
| The same with even gaps, from a new address's first scrape on | 6 intervals |
| Two addresses keep their pace, and one time has two values. [The same times alone prove nothing](../../bugs/fixed/completeness/two-relays-made-a-conflict.md) | at the second sender's second scrape |
| Uneven gaps repeat to within 25 ms | 4 intervals, or 3 under a loopback name |
| Under a loopback name, two lanes are from different hosts | at once |
| Under a loopback name, two requests' times interleave, or one time has two values | at once |
| The largest counter is really several | 3 or 4 intervals under a loopback name, and otherwise up to 8 |

Each names the time since the doubt began, and [holds until one sender has been heard alone](../../bugs/fixed/completeness/a-conflict-lapsed-between-requests.md). Until then a counter's falls are named, now also if only its history shows it to be one.
A pair on two hosts that each scrape their own `localhost:9090` is a conflict too. Those are two processes, and a failover used to splice their counters.

Wrong guesses:

- Counters were at first compared only under a loopback name, as that takes a read. Two hosts called `node-exporter:9100`, half an interval apart, then had a clean rate of 17,308 where each had 1. Other names are now compared at one scrape in eight.
- One late sender in eight was at first let pass in a repeating pattern. That took one sender's single hole for a second schedule, in 2 of the shuffled histories. The allowance now grows with the number of uneven gaps.
- `target_info` comes with every request of a resource. As a witness it made a conflict of two libraries that were already apart. Only the test with the real SDK showed that.
- An alternation of addresses made a doubt, which the next one then took for a proof. That would name a pool.
- Six samples that mostly rise were taken for a counter. By counting orders, 13 of 720 random gauges pass that, and 34 of 40,320 pass with eight.
- A pusher whose clock is set back by over three intervals interleaves with its own past. The simulation wanted its gauges clean. But a second host with a delay sends the same, so it is named.

## Scopes

| option | why not, or why |
| --- | --- |
| Label every series with its scope | It changes every existing series, and `a / b` stops matching across libraries. |
| Each gateway remembers scopes, as before | Gateways disagreed, forgot at a restart, and had merged two samples before they knew. |
| Name a change of scope as a conflict | It is safe, but the right number can be had. |
| **The shard decides: the first scope keeps the plain series, and any other gets labels** | All gateways agree from the first request. No series changes its labels, so each keeps its start zero. |

The scope is in the list of series, which a batch mostly replaces by its digest, so a steady sender costs the shard no work. It costs 24 bytes for each OTLP series.
A new version of a library takes its series over. If the old one comes back with newer samples, it gets labels, and the time in between is a conflict.

The attribute to promote is found when reading, from the labels in which the job's series of `target_info` differ. That needs no state, but gives the label's name, so `--otlp-promote` takes that too.

## Two pairs with the same names

Putting the target's labels into the splice's groups would end that bug, and double every pair that is being relabelled. So two targets are apart only if one lane has had both at once.
Without the further condition that it has been silent on one for a minute, 26 of 5,307 worlds of `pair_test.go` had an answer that was neither replica's.
