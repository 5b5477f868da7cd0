# A read error was blamed on the query, and so on the rule

**How it showed.** In the scenario `failing-reads`, queries whose summaries had to be computed got 422 and no reason for the refusal, so nobody retried them or passed them on. A recording rule that fails in that way is left out of its namesakes' answers, and in the end archived as withheld.

**Found by.** The project's own tests or fault scenarios.

**Cause.** Only the exact path turned damage into a refusal, and only the errors that count as damage.

**Fix.** Every read of samples does, for any error of a file.

**Test.** `TestAFailedReadForSummariesIsARefusal` in `storage/rawstore`, and `failing-reads` in `tools/faults`.
