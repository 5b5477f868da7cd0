# Hosts that had only one operand of a join made its group look complete

**How it showed.** Random queries over a fleet with two dark hosts were compared with a fleet that never had them. `avg(rare / x)` was shown from the dark hosts' last samples, though only they had `rare`.
So was their team in `sum by (team) (owner and on (pod) sum by (pod) (x))`. The hosts were named.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Coverage followed a series to its partner only through `on` or `ignoring`, so with neither, every host with `x` counted as complete. And it followed no total, taking each for one of many producers.

**Fix.** Where operands match on all their labels, a producer counts for or against a group only if it has a series of both. That is decided for the producer as a whole, since following each series would slow the commonest queries.
At first that ignored time, so a host that got the second operand later, or had lost it, still made an outage good. Now it is not complete at steps where it has had only one for over two minutes.
A total is followed if the join is on a label such as `pod` or `node`.

**Test.** `TestAHostMakesNoOutageGoodWhileItHasOnlyOneOperand`, `TestAResultThatOnlyDarkHostsGiveIsNeverShown`, `TestAHostThatLacksOneSideOfAJoinIsOneHostOfItsGroup` and `TestADarkGroupIsWithheldHoweverItGetsItsLabel` in `internal/query/coverage`.

**Cost.** While somebody is missing, a producer's catalog is searched once more for each such operand when it is counted, and twice more if series of them have begun or ended.
