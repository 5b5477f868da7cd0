# A panel with a coarse step moved instant queries back, and delayed pages

**How it showed.** With a panel at a step of an hour, `sum(errors)` for 10:00:42 was answered for 10:00:00, minutes later. A rule that shared a part with such a panel paged 45 s late.

**Found by.** The outside review of 0.2.

**Cause.** An instant query was moved back to the last step of whatever grid its part was planned on, even if the time asked for was complete.

**Fix.** It is moved only to a grid of at most 15 s. A time that is complete is moved only if it is the present (within 2 s) or the client insists on `source=summary`, and never for a rule. The watermark and the samples carry the time, as before.

**Test.** `TestAnInstantIsMovedBackOnlyFromThePresentAndOnlyToTheUsualGrid`.

**Cost.** The other instant queries that are off their grid are answered from raw samples until a finer grid is learned.
