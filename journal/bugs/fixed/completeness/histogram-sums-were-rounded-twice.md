# A sum of histograms in several schemas was rounded twice

**How it showed.** The sums 0.1, 0.2 and 0.3 gave 0.6000000000000001, with the error `none`.

**Found by.** The outside review of 0.2.

**Cause.** Each schema was added up exactly and rounded, and the results were added as floats.

**Fix.** The exact totals are merged into the coarsest schema, and then rounded.

**Test.** `TestASumOfHistogramsInSeveralSchemasIsRoundedOnce`.
