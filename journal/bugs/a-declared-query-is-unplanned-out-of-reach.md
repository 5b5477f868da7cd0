# A declared query is `unplanned` while its summaries are out of reach (open)

**How it showed.** Once, in [a recorded run](../promise-check-11.md), just after `backfilling` had turned false. Four of six servers had been killed or cut off in the last 6 s.

**Found by.** A check of the promises. It is what [an earlier fix](a-declared-query-was-briefly-unplanned.md) left.

**Cause.** A ready server whose replica lacks the summaries gives its own refusal if no peer answers.

**Fix.** None was tried. The refusal should be `unavailable`.

**Test.** The last case of `TestADeclaredQueryIsUnplannedOnlyWhileAReadyServerLacksIt` is expected to fail.
