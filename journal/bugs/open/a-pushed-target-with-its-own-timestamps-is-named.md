# A healthy target that dates its own samples irregularly is named if a Prometheus pushes it (open)

**How it showed.** A simulated Prometheus pushes a punctual `up` and 24 containers of a cAdvisor, each of which is measured every 10 to 20 s, as in a kubelet. It has three queues, and batches for up to 5 s.
The host was named, or `sum(x)` over it refused, in many answers, and yet a third of the samples that it lost were clean. Most of that is fixed. These are eight runs of 50 scrapes:

| scraped every | 10 s | 15 s | 20 s | 30 s | 60 s |
| --- | --- | --- | --- | --- | --- |
| healthy answers named or refused, before | 16% | 67% | 96% | 41% | 12% |
| now | 0 | 0 | 0 | 0 | 0 |
| lost samples that are clean, before | 38% | 39% | 41% | 34% | 34% |
| now, if one request in 30 is lost | 0 | 0 | 0 | 0 | 0 |
| now, if one in 10 is, among stalls, resent requests and failed scrapes | 1% | 2% | 2% | 0 | 2% |

With only three containers, 829 healthy samples came after a clean answer had covered their time, and now 4 do. With the first version of the fix, a real Prometheus got 300 clean answers of 300, where it had got 117.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A pushed series was judged by its own timestamps. A scrape sees only the latest measurement, so at 15 s a healthy gap is anything from 10 s to nearly 35 s.
A punctual `up` shows that no scrape was missed, but not that all of it has come: Prometheus spreads a target's series over several queues, and each can lose a request alone. A blanket allowance was tried first, and hid two thirds of the losses.

**Fix.** Prometheus writes a sample to its log, and so pushes it, even if it only repeats the series' last. So the roster counts how often such a series is heard against the turns of its `up` (`scrapecount.go`).
While the count keeps up, the series lacks nothing, and is due with the next scrape. One that is behind is named, which is taken back if it catches up. A batch with no new sample may have been sent before, so it vouches for no gap.
Where the count says nothing, the timestamps decide as they did.

A reviewer gave the same traffic to builds with and without the first version, and found clean wrong answers that only the count gave. Each is mended:

- It hid a loss after its `up` had been held up, right after a backlog, and when an old request was sent again during one. Now it has vouched for none of 55,774 lost samples.
- It certified too much of a target whose clock is behind. Now it never makes a series complete for longer than its timestamps do, and excuses no gap of one that lags by over 30 s.
- The other replica of a pair supplied samples for times that it had certified. Now a pair's count only holds the watermark back and names losses.

Of those lost samples, 2,874 are clean where 16,689 were. They include 58 that used to be named. In those that were traced, the timestamps decided in both builds, and the name had come from an earlier false one.

**The second fix.** That left pairs, agents, slow clocks and the Prometheus Operator's labels to the timestamps. [The count was rewritten](../../decisions/completeness/dated-series.md) to cover those.

**What is left.** Each of these has two worlds that send the same bytes.

| one world | the other | the answer | test |
| --- | --- | --- | --- |
| An agent loses a request that had only dated series. | Nothing was measured, and it dropped the repeats. | clean, while the last sample is up to 30 s old | `TestAnAgentsLostSampleIsCleanLikeARepeatThatItDropped` |
| A request of up to six measurements is resent, and the next is lost. | The scrape had only repeats. | clean, once the sender is known to repeat | `TestALossJustAfterASmallRequestIsSentAgainIsCleanLikeARepeat` |
| An agent drops its first repeats. | A server loses requests. | named | `TestAnAgentsFirstDroppedRepeatIsNamedLikeALoss` |
| A sample is measured, and exposed much later. | It is not measured yet. | waited for by 45 s, then clean | `TestASampleThatIsExposedLateIsNotWaitedForLikeOneThatIsNotMeasuredYet` |
| A container ends beside series that the sender drops. | A dropped one ends, and the container's queue stalls. | named for 5 minutes | `TestAContainerThatEndsBesideDroppedSeriesIsNamedLikeAStalledOne` |

**Test.** `internal/query/datedpush_test.go`, above all `TestAHealthyKubeletIsCleanWhoeverPushesIt`, `TestTheLostSamplesOfAKubeletAreNamedThoughAnAgentPushesIt` and `TestAPushedTargetWhoseClockIsBehindIsNotCertifiedTooSoon`.
`TestASampleThatIsDatedFarBeforeItsScrapeIsMissedOnlyUntilThatScrape` pins the limit.
`TestAHealthyKubeletWhoseClockIsTwentySecondsBehindNamesNobody` is expected to fail.

**Why not the safe answer.** For the second row it was tried: no request that has only repeats vouched for a scrape. The loss was then named, and with up to three queues no healthy answer was.
But with eight queues, and no series that the scrape dates, healthy kubelets were named in 1,398 of 9,372 answers, where 53 had been. Only such senders have the bug, so it was undone.
