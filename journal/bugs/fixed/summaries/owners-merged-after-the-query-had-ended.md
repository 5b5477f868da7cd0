# Owners went on merging after the query had ended

**How it showed.** After one graph of a declared `count_values` had been refused, six servers spent some 20 s more on it.

**Found by.** An independent test of summaries.

**Cause.** `Merger.Block` went through every group at every step: 800,000 times 10,000.

**Fix.** It goes through only the rows that are stored, which a view's budget bounds.

**Test.** `TestMergingGoesOnlyThroughTheGroupsThatAStepHas` in `internal/storage/slabs/block`.

**Cost.** Each step's groups are sorted.
