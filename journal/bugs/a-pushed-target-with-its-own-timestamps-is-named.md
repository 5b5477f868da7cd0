# A healthy target that dates its own samples irregularly is named if a Prometheus pushes it (open)

**How it showed.** A simulated Prometheus pushes a punctual `up` and 24 containers of a cAdvisor, each of which is measured every 10 to 20 s, as in a kubelet. It has three queues, and batches for up to 5 s.
The host was named, or `sum(x)` over it refused, in many answers, and yet a third of the samples that it lost were clean. Most of that is fixed, also for a real Prometheus, whose answers were all clean where 39% had been:

| scraped every | 10 s | 15 s | 20 s | 30 s | 60 s |
| --- | --- | --- | --- | --- | --- |
| healthy answers named or refused, before | 16% | 67% | 96% | 42% | 12% |
| now | 0 | 0.05% | 0 | 0 | 0 |
| lost samples that are clean, before | 33% | 37% | 40% | 32% | 33% |
| now, if one request in 30 is lost | 0 | 0 | 0 | 0 | 0 |
| now, if one in 10 is, among stalls, resent requests and failed scrapes | 20% | 14% | 11% | 10% | 9% |

**Cause.** A pushed series was judged by its own timestamps. A scrape sees only the latest measurement, so at 15 s a healthy gap is anything from 10 s to nearly 35 s.
A punctual `up` shows that no scrape was missed, but not that all of it has come: Prometheus spreads a target's series over several queues, and each can lose a request alone. A blanket allowance was tried first, and hid two thirds of the losses.

**Fix.** Prometheus writes a sample to its log, and so pushes it, even if it only repeats the series' last. So the roster counts how often such a series is heard against the turns of its `up` (`scrapecount.go`).
While the count keeps up, the series lacks nothing, and is due with the next scrape. One that is behind is named, which is taken back if it catches up. A batch with no new sample may have been sent before, so it vouches for no gap.
Where the count says nothing, the timestamps decide as they did. That leaves these ways for a healthy target to be named:

- A container that ends without a stale marker is overdue for 5 minutes. One request's series cannot be told from another's, so it looks like a queue that has stalled. `track_timestamps_staleness: true` gives it a marker.
- Prometheus in agent mode drops repeats, which at intervals under 20 s looks like lost requests. There a missed turn is judged by timestamps until the sender has sent a repeat, so an agent is named about as often as before.
- A series is not counted if its labels do not tell which `up` is its own, as may be under `honor_labels`, or while it follows another replica of a pair than that `up` does. A pair is named in up to 3% of answers, where it was in up to 53%.
- It takes the target's first few scrapes to begin, and a queue that has only a few of its series often sends nothing but repeats.

**Test.** `TestAPushedTargetThatDatesItsSamplesIsNotNamed`, `TestAHealthyKubeletThatIsPushedIsNeverNamedOrCertifiedTooSoon`, `TestAKubeletThatIsPushedIsNotNamedOnceItsBacklogHasCome`, `TestTheLostSamplesOfAKubeletThatIsPushedAreNamed`,
`TestAKubeletThatIsPushedIsJudgedAlikeAfterACheckpoint` and `TestWhatOnlyLooksLikeAHearingForEachScrapeHidesNothing`. `TestAPushedContainerThatEndsWithoutAMarkerIsNotNamed` is expected to fail.

**Cost.** Such a target keeps the watermark behind by up to its interval or 30 s, whichever is less, as under a collector. Its producer takes 32 bytes more for each series, and the roster's checkpoint has the counts, in format 5.
A lost request is named from 5 s before its earliest sample can have been dated, and also if it had only repeats.
