# The first bad days with one writer

> A blackout and a bad day at a quarter of the fleet, and a whole fleet that gave no figure.

These runs are of [one writer](../decisions/summaries/one-writer.md), [admission](../decisions/queries/admission.md), [pieces](../decisions/ingest/pieces.md) and [the quiet cluster](../decisions/replication/quiet.md) together. Each is one run of `aef1d448`, on 32 cores that also ran the fault tests.
No checked answer was wrong, and no page was lost or false.

| workload | cluster | cores | result |
| --- | --- | --- | --- |
| `fleet.yaml --scale 0.05 --senders 1000 --pairs --ruler` | 3 servers | 2.0 | a worst minute of 41 ms, and pages within 6.4 s |
| `blackout.yaml --scale 0.25 --ruler`, for 200 s | 6 servers | 6.2 | recovered in 33 s |
| `bad-day.yaml --scale 0.25 --ruler`, for 280 s | 6 servers | 11.2 | **half of the dashboards failed or were slow in the worst minute.** It recovered in 52 s, and pages took 45 s at p99 |

While the region was dark, the dashboards that were already open kept a p99 under 250 ms. They failed in the 50 s in which its backlog drained and a server was dead, mostly with 429s.
The servers then used only 10 to 17 cores, and fewer as it got worse. So they were probably waiting for repairs, and not short of cores. That was not profiled.

## The whole fleet behind Prometheus servers

`fleet.yaml --senders 1000 --ruler --history 6m` ran on three servers and two gateways, on a quiet machine of 32 cores. `39b78a8a` and `58391f9b` took turns, three times each.
All six runs were stopped after 440 s without a figure. Loading the history took 94 to 137 s, and pushes were refused as overloaded 3 to 7 s later. The machine used about 25 cores on average for either build, with the judge.

We kept too little of the logs to tell a collapse from a slow start. Senders begin behind, by as long as the history's last round took, just as the plan is declared. The next run should have a longer limit and keep profiles.
