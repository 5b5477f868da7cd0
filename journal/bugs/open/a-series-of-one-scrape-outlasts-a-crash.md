# A series of one scrape outlasts its sender's crash (open)

**How it shows.** A lone Prometheus crashes twice, and between those has a series in just one scrape. Once it is back, a count has that series beside its successor, until a whole scrape proves the ending. As a rule the answer warns, but an alert is decided on it.
That is so for 3 of 3,600 senders that keep crashing: the seeds 1149, 1230 and 1434, each for its second replica.

**Found by.** Playing each replica of [a pair that keeps crashing](../fixed/pairs/a-pair-that-keeps-crashing-can-page.md) alone.

**Cause.** With one sample a series has no interval, so its absence only warns. [It takes that of its `up`](../../limits/one-sample-withholds-nothing.md), but in two of those the `up` of that scrape was lost too. In the third, the `up` has only holes for steps, and the answer does not warn.

**Fixed on the way.** More were wrong for five minutes, and clean. A series that seems dated gets no made-up marker, and two things made a plain one seem so. A thaw had it counted as dated, though its last sample has the time of an `up`.
Or that `up` was lost, and the steps before it were holes, which show no schedule. `TestASeriesThatOnlySeemedDatedEndsWhenItsSenderIsBack` has both.

Then 9 of 600 were left. A series took its `up`'s pace only once it was late, which the holes put off, and not if a thaw had made that pace tiny.
Taking it as the series becomes overdue left 6 of 1,200. Taking it at the next scrape left 7 of 3,600, and passing over a thaw's step 3.

**Test.** `TestASenderThatKeepsCrashingNeverPagesForAReplacedSeries`, which is expected to fail.
