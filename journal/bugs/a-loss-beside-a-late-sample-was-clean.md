# A lost sample went unnamed beside one that was off its schedule

**How it showed.** A series came every 5 s. One sample was 2 s late, the next was lost, and the answer was clean. The same held for a loss just after a flush.

**Cause.** Each gap was judged alone, and neither 7 s nor 8 s has room for a sample.

**Fix.** When a regular series is back on its schedule, the turns since it left are counted. Two gaps of an interval and a half may be a new interval, so for those the next sample decides.

**Test.** `TestALossIsNamedBesideASampleThatIsOffItsSchedule`.

**Cost.** It takes format 5.
