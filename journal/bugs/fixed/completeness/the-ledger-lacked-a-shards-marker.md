# The ledger did not know the marker that a shard had written for a dated series

**How it showed.** In untidy seed 11501457 a collector lost its folder, and a series that its target dates then vanished. The ledger counted it for five more minutes, and the answer did not.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A collector marks such a series only with `track_timestamps_staleness`, so the ledger gives it no marker. A shard cannot know that setting, and marks every series that vanished during a restart. That is the safe choice, as the series had really ended.

**Fix.** The ledger takes the shard's marker, but only if the target had left the series out by then.

**Test.** The seed is in `TestSeedsOfAFleetThatOnceFailed`.
