# A share by a label that only one metric has paged for the healthy tenants

**How it showed.** Each of twelve hosts served one of three tenants, whose label was not on its `up`. One tenant's hosts went dark. `sum by (tenant) (r) / on () group_left sum(r) > 0.4` fired for the other two after 45 s.

**Found by.** The developer who fixed [the same for labels of targets](a-dark-depot-raised-the-share-of-the-others.md).

**Cause.** Any label that some of a target's series lack was taken for one like `code`, which does not divide the producers.

**Fix.** If both sides are of one metric, and each producer's series of it feed one result, the label divides them as a depot does. A share that is too low still pages if no group is only partly missing.

**Test.** `TestAShareByALabelOfOneMetricIsLikeOneByDepot` in `internal/ruler`.

**Cost.** Such a share that really is too high is held back, as a depot's is. Assessing the rule may look at the absentees' series of that metric, and at up to 20,000 others. [Some forms remain](forms-of-rule-that-a-lack-still-sways.md).
