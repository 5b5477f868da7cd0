# A pusher that jitters was absent, or had a clean loss, just after a late sample

**How it showed.** Sixty models of healthy senders were run before and after [the fit of a schedule](a-jittery-pusher-was-misjudged.md). Punctual ones, such as Prometheus and an SDK, fared the same, and the rest mostly better. But one that jitters by a tenth and is sometimes very late was absent 31 times in 10,000 samples, where it had been 22 times. And though half as many losses were clean, 63 were that had been named.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sample at its turn made the series forget the interval that it was held to. One that strayed was then judged by two gaps alone: the short gap that made up for it became the interval, and the long one hid a loss.

**Fix.** The series is held to the interval of its schedule. That sender is now absent 18 times, and 13 of those losses are left, among 453 where there were 1,047.

**Test.** `TestAPusherThatJittersIsNotAbsentAfterMakingUpForALateSample` and `TestALossJustAfterAJitteryPusherWasLateIsNamed`.

**Cost.** It takes format 5. A jittery sender that slows down by just a half [keeps a gap](../../open/a-jittery-pusher-that-slows-by-a-half.md) of some samples there in 63 of 100 runs, where it did in 29 without a schedule.
