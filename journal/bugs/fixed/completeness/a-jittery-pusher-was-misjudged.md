# A pusher that jitters had losses that were clean, and gaps where it had lost nothing

**How it showed.** The table is for samples that are spread evenly around their turns, with 20,000 of them for each entry. It has the share of single losses that stayed clean, and the gaps that a healthy sender was named for.

| jitter | clean losses at 5 s | at 60 s | false gaps at 15 s | at 60 s |
| --- | --- | --- | --- | --- |
| 10% | 19%, now 0 | 0 | 0 | 0 |
| 20% | 32%, now 0 | 11%, now 0 | 100, now 1 | 99, now 14 |
| 25% | 38%, now 0 | 18%, now 0 | 162, now 5 | 437, now 41 |
| 30% | 35%, now 19% | 21%, now 6% | 312, now 40 | 1,081, now 265 |
| 40% | 39%, now 41% | 24% | 1,173, now 1,183 | 2,724, now 2,663 |

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Each gap was judged by the two before it, and at such a jitter one healthy gap can be twice as long as another.

**Fix.** The roster fits a schedule to about the last 32 samples of such a series, and goes by that from the twelfth. A sample at the next turn lacks nothing before it. One at a later turn leaves a gap, which is taken back unless the next four keep to their turns. A series that is punctual, or jitters by a third or more, is judged as before, and so is one that never has twelve samples in a row.
A first version took losses among those twelve for jitter, and then overlooked later ones of a punctual sender. Now they start the count again, and a gap that fits a punctual series' interval is never overruled. A sample that strays is [held to the schedule's interval](a-rhythm-left-a-late-sample-without-an-interval.md).

**Test.** `TestAPusherThatJittersIsNamedForItsLossesAndNothingElse`, `TestAPunctualPusherThatLosesMuchIsNotTakenToJitter` and `TestAPusherThatJittersAndSlowsDownIsNotNamedForGood`.

**Cost.** It takes format 5, and 20 bytes for each series of a pushed producer that has ever been off its schedule. A jittery sender that is once late by over half its interval is named until its next sample, and one that slows down by half or more for ten samples.
