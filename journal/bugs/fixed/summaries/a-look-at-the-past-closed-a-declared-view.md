# A look at the past closed a declared view, or had it backfill for ever

**How it showed.** A reader opened a declared dashboard at 22 hours ago. Its view went over budget, and the live panel lost its summaries. A look at 1970 kept `backfilling` true, and a restarted server unready.

**Found by.** The outside review of 0.2.

**Cause.** A learned query gave the shared view its own history, which then counted as declared and escaped the limits on learned ones.

**Fix.** A view knows how much of its history is declared. The rest is at most 13,000 steps, does not count for `backfilling`, and is dropped for half an hour as soon as it takes too much work or memory. Never lengthening a declared view was rejected: a panel that shares its view with a rule would get no summaries.

**Test.** `TestALookAtThePastNeitherClosesNorHoldsUpADeclaredView`.
