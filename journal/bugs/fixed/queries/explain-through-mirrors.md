# `explain` promised summaries that another server had given up

**How it showed.** With more than three servers, one said `summary` of a view that was over its budget, and another `exact`.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A mirror does not know which views its shard has closed.

**Fix.** `explain` asks the owners about a view that is in the plan, with a read of no steps.

**Test.** `TestExplainKnowsOfAViewThatAnotherServerHasGivenUp` in `internal/query`.
