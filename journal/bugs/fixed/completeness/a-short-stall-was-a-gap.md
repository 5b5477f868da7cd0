# A sender that stalled for a second was named for good

**How it showed.** On a busy machine, `TestAHealthyFleet` named SDK pods for a series that an export had left out. A series whose first two samples were 0.1 s apart got a gap before its third.

**Found by.** The project's own tests or fault scenarios.

**Cause.** An export that left a series out was taken to follow a lost one from 1.5 of the longer gap on, though it takes two intervals to miss one. And one short gap was taken for a schedule, of which the next was a whole multiple.

**Fix.** That export may drift as any sample may. A single gap of under a second is no schedule.

**Test.** `TestASenderThatStallsForAMomentLacksNothing`.

**Cost.** It takes format 5.
