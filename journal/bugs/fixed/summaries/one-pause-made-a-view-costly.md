# One pause of the process made a healthy view costly

**How it showed.** Seed 40000354 of the simulation failed once in CI, and never again: a declared query left its summaries for raw samples. The seed had taken 10 s on crowded cores.

**Found by.** CI. An independent review of the design traced it.

**Cause.** There were two. A view believed its first measurement whole, so a pause of 250 ms in that made it costly. Readers do not wait for a costly view, and it is the first to be shed.
And the simulation measured that work in real time, though all else in it follows from the seed.

**Fix.** A measurement that could make a view costly is kept until the next, and the lesser of the two counts. The simulation's stopwatch follows from the seed, and pauses once for each opening of a shard. The timer of slow matchers goes by the same stopwatch.
A frozen stopwatch would have been simpler, but no seed would then have met a pause.

**Cost.** A view that is really costly, and has too few producers for a probe, is computed once more before it is shed.

**Test.** `TestOnePauseMakesNoViewCostly` in `storage/slabs` pauses at each look in turn. Without the fix, it fails at the third.
