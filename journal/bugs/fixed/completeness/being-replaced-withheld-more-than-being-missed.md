# A host that seemed replaced was complete nowhere after its last sample

**How it showed.** In untidy fleet 9520754, healthy hosts that push once a minute started one after another. The first seemed to have been replaced by the second, and a group was withheld at a step at which it lacked nothing.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A replaced producer counted neither for nor against from its last sample on.

**Fix.** It stays complete until it lacks something.

**Test.** `TestAReplacedHostIsCompleteUntilItLacksSomething`.
