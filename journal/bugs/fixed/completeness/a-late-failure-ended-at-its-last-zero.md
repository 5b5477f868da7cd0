# A failure whose zeros came late ended with the last of them, though its `up` was missing after that

**How it showed.** In seed 705684 of `TestWhatIsMissingIsNamedInWhateverOrderTheRestArrives`, a target failed, its next three `up`s were lost, and one of its series never came back. In order, those turns were withheld.
If the zeros came after the later `up`s, the turns were only named, and `or vector(0)` gave a zero there.

**Found by.** A reader of the changed checks, in a sweep of seeds.

**Cause.** A late zero speaks only until the next scrape, since the rest of its backlog may be about to come. That time was then taken for the target's recovery, after which a series that stays away counts against no group.

**Fix.** If the `up` is missing at that time, the series has a gap until the `up` is back, for at most the 5 minutes for which a failure outlasts its last `up` in order. Its own late samples fill that gap.
The failure itself was not made longer, because no late sample could then take it back.

**Test.** `TestAFailureThatComesLateLastsThroughAHoleInItsUp` in `internal/query`, and the seed.

**Cost.** It takes format 5. If the series had really ended with the failure, and the missing `up`s come later still, it counts against its groups for up to 5 minutes in which it was only named.
