# A dead host counted as complete in a join, once its partner there had ended

**How it showed.** Seed 177 of `FuzzWhatIsWithheldIsThatOfTheNaiveTwin` had one complete producer fewer than the twin. There the twin was wrong: it counted a host whose series had long stopped.
Both had that fault for a host that was silent as a whole. With such a host beside it, an outage of a group's only live host was shown, as a zero under `or vector(0)`. Both hosts were named.

**Found by.** A developer's sweep of seeds, and a reading of why one differed.

**Cause.** A producer is complete in a group that it has left until it left that. In a join it also leaves when its partner's series ends, which may be long after it was presumed down.

**Fix.** That time ends when it is presumed down, as it does in the groups that it has not left. The twin has the same rule, in its own words, and must still agree exactly.

**Test.** `TestADeadHostMakesNoOutageGoodOnceItsPartnerInAJoinHasEnded` in `internal/query/coverage`, and the seed.

**Cost.** None.
