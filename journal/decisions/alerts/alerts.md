# Alerts: decisions in a log

> Current. Alerts as decisions in a log.

A rule engine that takes a partial sum for a low one pages falsely whenever hosts are cut off, and loses its state when its process dies.
We gave each step of a rule a third outcome, unknown, and put every decision in a replicated log.
Through the same set of faults, Prometheus paged falsely 10 times and missed 2 pages, and Vouch paged falsely 0 times and missed 1.

**The problem.** A rule engine takes "no series" for "resolved" and a partial sum for a low one, and keeps its
state in one process. We need a third outcome, each step decided once, and state that outlives a server.

## Choices

The alternatives were turned down on paper, not built.

**Observations go in the log, and every server runs the state machine.** A decision names the step that it follows,
and is void unless that is still the rule's last. Ownership (rendezvous hashing over the servers heard in the last
3 s) then only saves work, and needs no lease. Evaluating everything everywhere, as a Prometheus pair does, costs three
times as much, and replicas that see an absence at different moments would disagree on `for`.

**Prometheus's `rules` package is the oracle, not the engine.** Its `Eval` has no way to say "unknown" for one
instance. Its file format, templates and notifier are used as they are.

**One server notifies, and alerts are valid for an hour.** If all sent, one that lags could repeat "firing" after
another's "resolved". With Prometheus's four minutes, our own outage would resolve everything, unless servers that
are cut off kept repeating what may be stale. The price: a resolve that is lost for good leaves an alert up to an hour.

**Waiting costs one lookup.** A rule remembers the first producer that held its step back, and looks at only that one
every 25 ms. In a 15 s profile of a server with 6,700 rules, waiting took 0.16 s of CPU and evaluating 0.45 s.

## The same faults against Prometheus

Simulated time, real shards, and Prometheus 3.16's `rules` package on its own TSDB, both getting the same samples at
the same moments (`TestFaultsPageNobodyFalsely`). 18 hosts in 3 depots, an error-ratio rule and two "traffic dropped"
rules. Pages are counted as they leave the rule engine.

| fault | Prometheus: false | missed | Vouch: false | missed |
| --- | --- | --- | --- | --- |
| error spike; real drop; counter resets; replay storm; a depot 8 s slow | 0 | 0 | 0 | 0 |
| a depot cut off for 50 s | 1 | 0 | 0 | 0 |
| for 4 minutes | 2 | 0 | 0 | 0 |
| while its alert is pending | 2 | 0 | 0 | 0 |
| while its alert is firing | 3, and a false resolve | 0 | 0 | 0 |
| for the whole of its error spike | 2 | 1 | 0 | 1, with a correction |
| no rule is evaluated for 2 minutes of a spike | 0 | 1 | 0 | 0 |
| **in all** | **10** | **2** | **0** | **1** |

A wrong guess: the slow depot was meant to fool Prometheus, and did not; `rate` extrapolates over 8 s. In the last row
Vouch fires late, on catching up, so near the spike's end that Alertmanager's `group_wait` might swallow the page.

With real processes (`tools/alerts`: three servers, Prometheus 2.42, an Alertmanager and a webhook for each):

| fault | Prometheus | Vouch |
| --- | --- | --- |
| a spike, amid a replay storm, counter resets, and for Vouch a plan rollout and two reloads | right | right |
| a depot cut off | 3 false pages, 1 false resolve | one page, `DepotDark`, after 13 and 16 s in two runs |
| killed with one alert pending and two firing (Prometheus is back in 8 s) | 1 missed | right, to the millisecond of `startsAt` |

The last sets one Prometheus against three servers; a pair of them would have paged.

On a fleet with no faults, 8 rules agree with the `rules` package at each of 77 steps on 3 seeds: 3,525 alert states,
with their labels, annotations and start times. The exception is by design: a range over a new recording rule has history
at once here, so that rule is compared only from its third minute.

## 20,000 rules

`BenchmarkRules`: three servers with GOMAXPROCS=4, 1,000 pushing hosts of 60 series, 20,000 distinct rules at 15 s
(100 of them over the whole fleet), about 400 alerts active. The machine was shared, at a load of 17 to 30 on 32 cores.
The time is from the last moment that a step was seen incomplete until its decision is committed and applied, by the
servers' own histogram, so these are bucket bounds.

| 6 steps each | decided | mean | p99 | servers' cores |
| --- | --- | --- | --- | --- |
| at rest | 120,000 of 120,000 | 0.14 s | under 0.5 s | 0.9, ingest included |
| 64 clients sending one-off queries | 120,000 | 0.22 s | under 0.75 s | 8.7 |
| a server killed 0.5 s before a step | 120,000 | 0.30 s | 2 to 5 s | 0.7 |

An earlier run of 4 steps, at a load of 60 to 90, had p99 under 0.75 s at rest and under 1 s in the flood. Pushers seal
ahead, so all rules become complete together, and the time is mostly that burst being worked off. Not measured: the
target's 40,000 hosts, where a fleet-wide rule costs more, or rules that need exact data.

## Failing servers

`FuzzFaultsChangeNoNotification` runs three ledgers through lag, freezes, crashes, snapshots, and lost, late and repeated
records, against an oracle that strikes out the unknown steps and counts. The fault suite's `alerts-` scenarios run 24
rules whose state is known by arithmetic, and compare every step of `ALERTS` on every server after kills, a wiped disk,
pauses, partitions and the loss of all servers. Eight bugs seeded by hand were each caught by the packages' tests.

## A second reader

Someone who wrote none of this read the checks against the promises. They were sound but left holes. The simulation stops
at the ledger, so the speaker is in none of its faults. The `alerts-` rules depend on the time and not on values, and would pass
if every decision waited for the fault to end. A real Alertmanager had seen one kill, and never a lone dead host or `VouchBlind`.

`go test ./tools/alerts -long` now records what the webhook hears. 30 hosts push 24 square waves, so every page is known beforehand,
and a sum that lacks a host pages too. The speaker is killed, frozen for 35 s and wiped, and then another server is wiped.

| test | result |
| --- | --- |
| square waves | all 78 pages, once each and in order, at most 3.6 s after their steps; a `for` of 70 s ended on time |
| the same, with a speaker that does not check that its ledger is current | caught: alerts fire and resolve twice |
| 51 rules, a depot dark, the speaker frozen throughout | **failed**, with two more notifications ([bugs.md](../../bugs/fixed/before-0.4/bugs.md)); since the fix one `VouchBlind`, after 121 s |
| 51 rules, two servers of three dead | one `VouchBlind`, after 122 s |
| one host of three dies | `HostDead` after 20 s, and another page names it as absent |

The fault suite also gained `alerts-one-way`, `alerts-old-disk` and `alerts-flood`.

## Catching up all the way

Catching up stopped at 6 hours because it took one query and one commit for each step: a day of 20,000 rules is 115 million of each.
A rule that is over a minute behind now asks one range query for up to 512 steps, and runs the state machine over the answer. Steps at
which nothing happens become one decision. A query that fails is tried on a quarter of the steps, down to the one that is to blame.

- Only two workers on each server catch up from raw samples, and their stride grows only while queries take under a second.
- A long catch-up would replay hours of pages in seconds. So an alert is held until its rule is within 15 minutes of now.
- An overloaded server used to record a step as unknown after a minute. That was a skip by another name; it now waits.
- The limit was first `now - retention`. It is now the stores' own horizon, which covers retention by size and what is kept longer.

Nine simulated hours give the same `ALERTS` whether they are decided live or afterwards. On three real servers, 300 rules over 100 hosts
caught up 10 hours, 720,000 steps, in 6 to 12 s in three runs, while the pages of live rules came at most 1.6 s after their steps, as at rest.
That test failed twice first. Once the system was wrong ([bugs.md](../../bugs/fixed/before-0.4/bugs.md), a shortened offset). Once the test was: it ended 67 s into a `for` of 70 s
and demanded the page. It now waits for that page, and then makes the same comparison.

## A server that is cut off

It cannot tell its own partition from the death of all the others, and only one of those should page. Turned down on paper: asking its peers
(it cannot reach them); keeping quiet (losing the majority would page nobody); an inhibition (every user must configure it).
Both sides can reach Alertmanager, if a page matters at all, and every notification has a watermark. So it reads the alerts there, and keeps quiet while one is fresh.

With the speaker cut off for 165 s by a firewall, the webhook heard all 204 pages once, at most 3.5 s after their steps, and nothing else.
Without the question it heard `VouchBlind` too. With two servers dead, `VouchBlind` still came, after 122 s.
Through three joins, two drains, a kill and a replacement, it heard all 40 pages once, at most 3.7 s after their steps.

## What grows with the roster

`BenchmarkRoster`: one step of one rule, with ten hosts dead. Single runs on a busy machine, so trust only the large ratios.

| | 1,000 hosts | 40,000 | 40,000, before |
| --- | --- | --- | --- |
| a service of 5 hosts | 47 µs | 67 µs | 19 µs, when no shard was read through a mirror |
| `HostDead` | 46 µs | 66 µs | 30 ms |
| `DepotDark` | 0.35 ms | 11 ms | 160 ms |
| a sum over the whole fleet | 83 µs | 2.0 ms | 1.4 ms |

The roster now lists who is or was lately absent. For the first 15 minutes after hosts join, all are on that list, and `HostDead` took 2.3 ms.
Under `max by`, one live host stands for its group. The last two rows still look at every host that they match: 0.2% of one core for `DepotDark`,
and 1.3% for a hundred fleet-wide rules. Other uses of `vouch_producer_up` cost what `DepotDark` did.

One step of 20,000 rules with 400 alerts is 353 kB of log, and 70 to 105 ms to encode, decode and apply (`BenchmarkStep`), whatever the roster.
A server writes at most 20 records a second. A rule that moves is rechecked over 15 minutes, which was more than its summaries held, so each
change of servers meant an exact query for each rule that moved. Rules now keep 16 minutes.

`BenchmarkRules` after all this, with 3 steps and 16 flooding clients: none skipped, and p99 under 0.5 s at rest, 0.75 s in the flood and 5 s with a kill.
With 2 cores a server instead of 4, and the machine at a load of 50 to 77, it **missed** the second: under 1.5 s, 2 s and 5 s.
