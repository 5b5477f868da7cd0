# A healthy target that dates its own samples irregularly is named if a Prometheus pushes it (open)

**How it showed.** A simulated Prometheus pushes a punctual `up` and 20 containers of a cAdvisor, each of which is measured every 10 to 20 s, as in a kubelet. The host was `absent` or had a `gap`, and `sum(x)` over it was refused, in this share of about 100 answers:

| scraped every | 10 s | 15 s | 20 s | 30 s | 60 s |
| --- | --- | --- | --- | --- | --- |
| `sum(x)` is refused | 10% | 61% | 90% | 27% | 6% |
| `sum(rate(x[5m]))` names it | 100% | 100% | 100% | 57% | 6% |
| the first row, before format 5 | 5% | 53% | 88% | 34% | 6% |

With `honor_timestamps: false`, or measurements that are 1 to 2 s apart, it was never named.

**Cause.** A pushed series is judged by its own timestamps. A scrape sees only the latest measurement, so at 15 s a healthy gap is anything from 10 s to nearly 35 s. A collector [says which scrapes had the series](a-target-with-its-own-timestamps-was-misjudged.md), and remote write does not.
A punctual `up` shows that no scrape was missed, but not that all of it has come: Prometheus spreads a target's series over several queues, and each can lose a request alone.
So samples at 0 s and 30 s are what a healthy target sends that also measured at 18 s, and was scraped at 16 s and 31 s. They are also what is left if it measured at 15 s, and that sample was lost.

**Fix.** One was tried, and left out. A series whose timestamps are off its `up`'s turns was given that `up`'s interval, a usual delay of 20 s, and gaps of up to 20 s more than the interval.
Of 522 answers to `sum(x)`, 1 was then refused where 202 had been. But at 15 s, 63 of 92 lost samples were clean where 18 had been, and at 10 s, 40 of 68 where 16 had been. At 30 s it was 14 of 100 for 7, and at 60 s no more than before.
The 20 s are the kubelet's, and nothing in a push says so. Any other jittery sender beside an `up` would get the same allowance, and hold answers back by it. Naming is the safe mistake, and one line in the job's configuration avoids it.
What is left to try is to learn each series' lag behind its `up`, which would help at intervals of 30 s and more.

**Test.** `TestAPushedTargetThatDatesItsSamplesIsNotNamed`, of which the kubelet's cases are expected to fail.
