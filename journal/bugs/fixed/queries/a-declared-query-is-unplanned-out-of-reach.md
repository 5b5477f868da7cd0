# A declared query was `unplanned` while its summaries were out of reach

**How it showed.** Once, in [a recorded run](../../../checks/promise-check-11.md), just after `backfilling` had turned false. Four of six servers had been killed or cut off in the last 6 s.

**Found by.** A check of the promises. It is what [an earlier fix](a-declared-query-was-briefly-unplanned.md) left.

**Cause.** A ready server whose replica lacked the summaries gave its own refusal if no peer answered.

**Fix.** It says `unavailable` unless it is alone in its cluster, or a peer has said that it lacks them too. An old `cut` already went by that rule.

**Test.** The last case of `TestADeclaredQueryIsUnplannedOnlyWhileAReadyServerLacksIt`.

**Cost.** A server that reaches no peer says `unavailable` also of a range that is longer than was declared. The message still says why.

**Once listed as:** A declared query is `unplanned` while its summaries are out of reach.
