# Series that their target dates

> Current. How a pushed cAdvisor is judged, whose timestamps keep no interval.

## The problem

[The first count](../../bugs/open/a-pushed-target-with-its-own-timestamps-is-named.md) held a kubelet's series against the turns of its `up`, but only for one Prometheus server whose labels agreed with that `up`.
Under the Prometheus Operator they never do: a kubelet is three targets of one job, and each container's `namespace` overrides theirs. Pairs and agents were left to the timestamps too.

The figures are from the simulated Prometheus in `internal/query/kubeletworld_test.go`, with the Operator's labels, 24 containers and three queues. Each is three runs of 50 scrapes, with seeds that were not used while building.
No real Prometheus was run against this version.

| scraped every | 10 s | 15 s | 20 s | 30 s | 60 s |
| --- | --- | --- | --- | --- | --- |
| healthy answers that name a server, before | 17% | 67% | 97% | 42% | 11% |
| now | 0 | 0 | 0 | 0 | 0 |
| a pair, before | 15% | 44% | 46% | 27% | 5% |
| now | 0 | 0 | 0 | 0 | 0 |
| an agent, before | 17% | 67% | 97% | 42% | 11% |
| now | 2% | 1% | 0 | 0 | 0 |
| an agent, if half the containers idle and one ends every other scrape, before | 87% | 94% | 100% | 99% | 82% |
| now | 14% | 5% | 7% | 0 | 0 |

If one request in 30 is lost, 123 of a server's 304 lost samples were clean, and 114 of an agent's 303. Now none is. With three containers and a clock 3 s behind, 322 samples came behind a clean answer, or 504 for a pair. Now none does.

## What was chosen, and what each part gave

- **A series is complete only up to its newest sample.** The old count learned a lag and predicted the next timestamp, and each sample that beat the prediction was a revision. Waiting without a bound would make answers stale at 60 s, so the wait is at most 45 s.
  It costs about 10 to 15 s of freshness in answers that read such a target.
- **Its `up` is the one of its job with which it shares most labels.** That is what brought the Operator's kubelet under the count at all, and lets the stated count end its containers.
- **What a sender does is learned once for its lane.** So a new container is judged rightly from its first sample.
- **An agent may skip a scrape while the last sample is up to 30 s old.** That alone would hide most lost requests at 15 s. But a request also has series that their scrape dates, and their loss shows. Then all counted series are named for that scrape.
  For a target with no such series, 13 of 125 lost samples were clean at 15 s.
- **A pair's standby is published only where the owner's count lacks something.** Going by intervals had published both replicas' samples, so that at 20 s every series had more samples than there were scrapes.

| option | why not |
| --- | --- |
| Publish all that either replica has seen | They are true measurements, but `count_over_time` would exceed either Prometheus's, and the schedule would change hands at each sample. |
| Name each scrape that an agent skips | At 10 s that is every third scrape of every container. |
| Tell a resent request by the header `Retry-Attempt` | Not tried. Only newer senders have it, and it does not say whether the first attempt arrived. |

## Wrong guesses

- Letting the group's leader always publish made the replicas take each other's series by turns, and each passed over a sample that it left to the other. A series now stays with its owner.
- A gap that was taken back stayed on record, and the standby's backlog filled it behind the watermark.
- One sample that happened to be within 50 ms of a turn stopped the count.
- Counting every request that has only repeats as a scrape hid 35 of 295 losses among resent requests. One with over six measurements is now taken to be resent.
- A count that had been heard too often said nothing for six turns, which hid losses after a backlog. It now excuses nothing, but still names.

## What is still weak

These name too much.

- If an agent scrapes more often than every 30 s, and two containers end within 30 s, the stated count cannot tell when each went. One may keep a short gap.
- A pair is sometimes named for a moment in a target's first three scrapes, or as a container begins. Each change of hands can add one sample to a series.
- A request that is known to be lost [names all of its kubelet's containers](../../limits/a-dated-loss-among-other-faults.md), also those of other queues.
