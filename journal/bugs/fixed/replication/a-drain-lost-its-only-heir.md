# A drain never ended if the server that was to take over left first

**How it showed.** `FuzzMovesAreSafeAndEndInBalance` failed now and then, in 2 of 300 runs of one seed. Two servers stayed and two were leaving, for good.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A server could leave though fewer than three would stay, if it had no replica yet. But another's drain had been allowed only because it was there. The test draws its random numbers in the order of a map, so a seed does not repeat.

**Fix.** Such a server is refused like any other, until one more has joined. The test is unchanged.

**Test.** `TestTheOnlyHeirOfALeavingMemberCannotLeave` in `log/placement`.

**Cost.** A newcomer that has died during such a drain can be removed only after its replacement has joined.
