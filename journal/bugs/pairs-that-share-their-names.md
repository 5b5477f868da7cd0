# Two pairs with the same replica names are taken for one pair that disagrees (open)

**How it showed.** Two pairs differed by `region`, and shared an `instance`. Once replica 0 of one and replica 1 of the other were down, a sum was withheld, though every series had a live replica. So was a pair's own `topk` recording rule, now and then.

**Found by.** A developer, in testing as a user.

**Cause.** A metric of one member shows [one replica's view](../publishing.md), and each replica has a series that the other lacks. A pair that is being relabelled sends the same.

**Fix.** None. No sample is lost, and no answer is wrong.

**Test.** `TestTwoPairsWithTheSameNamesAreNotWithheld`, which is expected to fail.
