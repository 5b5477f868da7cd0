# A lost sample went unnamed beside one that was off its schedule

**How it showed.** A series came every 5 s. One sample was 2 s late, the next was lost, and the answer was clean. The same held for a loss just after a flush, or beside an extra sample 3 s before its turn.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Each gap was judged alone, and neither 7 s nor 8 s has room for a sample.

**Fix.** When a regular series is back on its schedule, the turns since it left are counted. Two gaps of an interval and a half may be a new interval, so for those the next sample decides. A remote-written sample that is early by over a quarter of its interval, and over 2 s, is not that turn's, also if it arrives late.

**Test.** `TestALossIsNamedBesideASampleThatIsOffItsSchedule` and `TestALateSampleThatIsOutOfTurnMakesGoodNoLoss`.

**Cost.** It takes format 5. A sender that is that early for just one sample looks the same, and [is named](../../../limits/one-early-sample-is-named.md) for that turn.
