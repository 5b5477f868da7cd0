# `count_values` judges the coverage of all its values as one (open)

**How it showed.** Two hosts of 32 went dark, and were the only ones with their value. Its count was shown, in an answer that named them.

**Cause.** Coverage looks at no value, so that both sources are held to one rule, and the value of a dark host is just what is not known.

**Fix.** None. Demanding every producer would withhold such a panel whenever one host is missing.

**Test.** `TestADarkGroupIsWithheldIfItGoesByItsValue` in `internal/query`, which is expected to fail.
