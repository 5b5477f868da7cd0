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

**What is left.** Where the timestamps decide, they still err both ways:

- A sample can come a few seconds behind the watermark if it is sooner than the series' last gaps suggest, and either the series is not counted or its target's clock is behind. With three containers and a clock 3 s behind, that was 25 samples where it had been 835. For a pair it is about half as many as before.
- A lost sample is clean if its neighbours are no further apart than healthy ones. That is mostly in a queue that has only a few of the target's series, since a batch of nothing but repeats looks like one that is sent again.
- A container that ends without a stale marker is overdue for 5 minutes, unless [the scrape's count](../ending-on-proof.md) shows that it has gone. `track_timestamps_staleness: true` gives it a marker.
- Prometheus in agent mode drops repeats, which at intervals under 20 s looks like lost requests. There a missed turn is judged by timestamps until the sender has sent a repeat, so an agent is named about as often as before.
- A pair is named about as often as before, or somewhat more. To excuse its gaps, the choice between its replicas would have to go by the count too.
- A series is not counted if its labels do not tell which `up` is its own, as may be under `honor_labels`. Its timestamps are not that `up`'s, so they cannot tell either. Nor is it in its target's first few scrapes.

**Test.** `TestAPushedTargetThatDatesItsSamplesIsNotNamed`, `TestAHealthyKubeletThatIsPushedIsNeverNamedOrCertifiedTooSoon`, `TestAKubeletThatIsPushedIsNotNamedOnceItsBacklogHasCome`, `TestTheLostSamplesOfAKubeletThatIsPushedAreNamed`,
`TestAKubeletThatIsPushedIsJudgedAlikeAfterACheckpoint`, `TestWhatOnlyLooksLikeAHearingForEachScrapeHidesNothing` and `TestACountCertifiesNoMoreThanTheTimestampsOfATargetWhoseClockIsBehind`.
`TestAPushedContainerThatEndsWithoutAMarkerIsNotNamed` has the count. `TestAPushedTargetWhoseClockIsBehindIsNotCertifiedTooSoon` is expected to fail.

**Cost.** Such a target keeps the watermark behind by about its interval or 30 s, whichever is less, as under a collector, and at most by 50 s. A request with a shorter `max_staleness` may be refused.
Its producer takes 32 bytes more for each series, and the roster's checkpoint has the counts, in format 5. A lost request is named from 5 s before its earliest sample can have been dated, and also if it had only repeats.
