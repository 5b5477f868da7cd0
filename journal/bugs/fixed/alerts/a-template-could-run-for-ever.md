# A template's loops could hold up its rule for ever

**How it showed.** It was found by reading. An annotation with loops inside loops never returned, so its rule decided no further step, and it kept one of the server's workers.

**Found by.** The outside review of 0.2.

**Cause.** A Go template cannot be interrupted. Only its queries had a deadline.

**Fix.** Each round of a loop and each call of a template asks first. A template has 200 rounds, and its share of a million among the rule's results. Then its loops end, its text ends in "…", and the alert fires all the same.

**Test.** `TestATemplateThatWouldTakeForEverIsCutShort` and `TestCountingItsRoundsChangesNoTemplate` in `internal/ruler`.

**Cost.** A template with a loop is parsed twice, and takes a function call for each round.
