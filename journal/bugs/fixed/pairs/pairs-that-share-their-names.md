# Two pairs with the same replica names are taken for one pair that disagrees

**How it showed.** Two pairs differed by `region`, and shared an `instance`. Once replica 0 of one and replica 1 of the other were down, a sum was withheld, though every series had a live replica. So was a pair's own `topk` recording rule, now and then.

**Found by.** A developer, in testing as a user.

**Cause.** A metric of one member shows [one replica's view](../../../decisions/pairs/publishing.md), and each replica has a series that the other lacks. A pair that is being relabelled sends the same.

**Fix.** Two targets that one replica has had at the same time [are not each other under new labels](../../../decisions/completeness/sources.md#two-pairs-with-the-same-names), so neither keeps the other out.

**What is left is a limit.** If no replica has had both, or the replicas end different series as with `topk`, they send what a relabelled pair does. That is named.

**Tests.** `TestTwoPairsWithTheSameNamesAreNotWithheld`, and the twins of `TestTwoRegionsThatNoReplicaHasHadBothOfAreNamedLikeARelabelledPair`.
