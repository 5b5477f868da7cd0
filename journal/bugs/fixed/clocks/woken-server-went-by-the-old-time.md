# A server that had been suspended called a stale answer fresh

**How it showed.** In the scenario `suspend`, a woken server certified an answer that was 10 s old to a query that allowed 8. After a longer pause, a query without `time` would have been answered for the moment of the pause, and timely pushes refused for good as too far ahead.

**Found by.** The project's own tests or fault scenarios.

**Cause.** The query was dated before it waited for its lease, by a clock that had stood still. And that wait did not ensure that the server had heard the time again.

**Fix.** While its wall clock has gained and most servers have not been asked since, a server counts as not knowing the time. A query during which the cluster's time has jumped is dated and answered again.

**Test.** `TestAServerMayHaveSleptUntilItHasAskedTheOthers` in `clock`, `TestAWokenServerTakesNothingUntilItKnowsTheTime` in `storage/store`, `TestAQueryIsDatedAgainIfTheServerLearnsThatItHasSlept` in `server/api`, and `suspend` in `tools/faults`.

**Cost.** After its wall clock is stepped ahead by over 2 s, a server turns senders to the others for a third of a second. Each query reads the clocks a few times more.
