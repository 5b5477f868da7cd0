# Importing a Prometheus's history

> Current. A Prometheus's history as marked pushes, and dashboards without their variables.

Nothing brought history in, and a push is refused after a day. `vouch import` sends it as ordinary pushes that are marked as imported, which
lifts that one limit to the retention. It took 4.7 million samples of 10,000 series into three servers of one core each in 11 s, with one of them killed on the way, and in 6 s when repeated.

| way | |
| --- | --- |
| write segments from Prometheus's blocks | Not built. It would be fastest, but is a second way into the store, around the log, the roster and the summaries |
| remote write, with `--max-late` raised | Not built. It needs two restarts of every server, and the roster keeps ended series for as long as that limit |
| **marked pushes** | Replays, gaps, revisions, fairness and replication are the code that was there. The roster changed by four lines |

It goes through time in slices, all series together. With one series at a time, each would lag its producer's others by more than the 5 minutes after which a pushed series ends.

At first every slice was four minutes. Each waited for the log however few samples it had, and a chunk of half an hour was decoded eight times: 25 to 75 times slower than remote write, for small and long histories.
But series lag only if a producer's slice takes several batches. So a slice now grows, up to a week, while each producer's part is one batch and all of it is under 4 million numbers. One that proves too long is read again at a quarter of its length.
The next slice is read while one is sent; that was not timed by itself. Three servers on a busy machine:

| history | remote write | slices of four minutes | now |
| --- | --- | --- | --- |
| 20 series for 3 days | 0.3 s | not run again | 0.1 s |
| 2,250 series for 4 hours | 1.1 s | 4.9, 4.8, 4.8 s | 0.9, 1.5, 1.3 s |

One producer with over 2,500 series at 15 s, or 200,000 series in all, keeps the slices at four minutes. Each then has enough samples to pay for its wait, but chunks are still decoded many times. That was not timed.

Comparing long slices with short ones found that history beneath live samples was named where it was whole: after a stale marker that opened no break in the published series, and where a series gave way to the live sender between two slices.

We expected hosts that were gone ten days ago to go unnamed at once. They are named as down until they are retired, because their files end without stale markers, and a shard
cannot tell that from an outage. Adding markers was rejected: one could land among samples that came another way, and hide a real value.

## Dashboards without their variables

Most published dashboards save no value for their variables, so `plan explain` skipped their queries. It now puts in a stand-in that fits the place: a name in a string,
`5m` in a range, a matcher in braces, and elsewhere a number or a name. In the 322 dashboards of the monitoring mixins it then reads 6,265 queries, and skips 30:
most are Loki's, and the rest are not PromQL once filled in. Of a third of those dashboards, `plan explain` failed on 28 of 108 before, and on 7 now. Those that still have no query are of logs or traces. `plan apply` still asks for `--var`, since nobody will send a made-up value.

## Real rule trees

Loading all 212 rule files of the monitoring mixins into a running cluster found what `vouch check` had passed. Kubernetes's `apiserver_request:availability30d` comes to 557 operators once its recorded names are
replaced, and the limit was 500. The plan refused it, and with it the queries of every other rule. The limit is now 600, and an expansion beyond it is an error of that one rule or query.
Leaving out needless parentheses saved only 40. All 1,131 rules now load and are healthy, though on a cluster with few of their series.

## Replicas and sites

A snapshot of a Prometheus that had federated a pair gave a clean 160 for 80, since the import kept `prometheus_replica`, which a gateway takes off. Two regions' Thanos blocks gave 10 for 42, since their labels are only in `meta.json`.

Now each series goes through the gateway's own `ReplicaLabels.Cut`, after the blocks' labels are added. An import is one sender, so two replicas of a series would be interleaved, with false resets.
Sending each replica as a sender of its own would fill their holes, but needs imports in the choice between senders, which failed when it was modelled. So such a folder is refused before anything is sent, with the `--match` that takes one replica.
That costs a walk of the index, and only if some series has a replica label.

The servers do not know the gateways' `--replica-label`. So a Thanos label such as `replica` is refused until the user says what it is.
At first any `--label` passed for that, to keep old command lines working. A tester merged two sites that way, with an unrelated label.

The same tester imported a pair's replicas one after the other, and counted 80 samples for 40. The importer now asks when earlier imports have samples of 128 of its series, at 256 times, and refuses if those lie between its own.
That also catches two plain data folders of a pair, and a second site without `--label`. It misses an overlap of under a 256th of the import's time, or of very few of its series.
