# A series of one scrape outlasts its sender's crash (open)

**How it shows.** A lone Prometheus crashes twice, and between those has a series in just one scrape. Once it is back, a count has that series beside its successor, until a whole scrape proves the ending. As a rule the answer warns, but an alert is decided on it.
That was so for 9 of 600 senders that keep crashing. In one of them the count stayed, for the time from a torn scrape to the next whole one. In another it had no warning at first.

**Found by.** Playing each replica of [a pair that keeps crashing](../fixed/pairs/a-pair-that-keeps-crashing-can-page.md) alone.

**Cause.** With one sample a series has no interval, so its absence only warns. [It takes that of its `up`](../../limits/one-sample-withholds-nothing.md), but in these runs it had not done so yet. That is not traced further.

**Fixed on the way.** More were wrong for five minutes, and clean. A series that seems dated gets no made-up marker, and two things made a plain one seem so. A thaw had it counted as dated, though its last sample has the time of an `up`.
Or that `up` was lost, and the steps before it were holes, which show no schedule. `TestASeriesThatOnlySeemedDatedEndsWhenItsSenderIsBack` has both.

**Test.** `TestASenderThatKeepsCrashingNeverPagesForAReplacedSeries`, which is expected to fail.
