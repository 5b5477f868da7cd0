# A reset showed twice after two slow scrapes

**How it showed.** Both replicas' first scrapes after a restart of their target were read out of order, and both were shown. That was so in 2 of 600 generated pairs.

**Found by.** `TestAPairWithSpellsOfTroubleShowsEveryScrapeThatEitherHas`.

**Cause.** The second lane's own fall was taken for a new reset, though it spanned the first lane's reading, which was already low.

**Fix.** Such a fall is new only if that reading is no lower than the value that fell. My first guess, the count of each lane's falls, was another path with the same flaw, and did not change these two.

**Test.** The same, with `-spell-seeds 600`.
