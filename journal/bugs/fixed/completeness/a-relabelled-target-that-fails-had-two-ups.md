# A relabelled target whose first scrape failed had two ups

**How it showed.** A pushed target got a new label, and its first scrape under that failed. From that scrape to the time of the old markers, up to an interval, `count(up)` was a clean 2 for good.

**Found by.** A developer, who had listed it as [left](../../../decisions/pairs/one-view.md#what-is-left).

**Cause.** The old `up` was ended at the first new scrape only along with its series, and those only if that scrape had succeeded.

**Fix.** `lane/relabel.go` ends an `up` whose marker is dated after its successor's first scrape, whatever that scrape's outcome, and whichever arrives first. The old series keep their last values until their own markers, and are named from there.

**Test.** `TestARelabelledTargetHasOneUpThoughItFails`.

**Cost.** The rule is part of format 7.
