# One host of a pair could hold the watermark for ever

**How it showed.** A healthy pair had a recording rule, or the alert `up == 0` and one dead host. That host's seal stopped. A minute later every query that could match it was refused as `stale`, and no alert on other hosts fired.

**Found by.** Two independent tests with real pairs, and a review of the design.

**Cause.** Each reason to hold a target's seal had to end by itself, and one did not. That one took a rule's result for a series that its target dates.

**Fix.** One deadline comes after all holds, and knows none of them. A hold ends within an interval and 20 s, and the target is named from there. The age of dated samples counts as their delay.
It needs the lanes to have gone on too, so that a backlog or a pause of the log names nobody. It costs a comparison for each target that holds.

**Tried.** Counting from the target's last published turn let a hold last as long as other turns came, and cut short the hold of a target that had been away.
A deadline without a timer came only with the next scrape. Naming all up to the newest turn named a healthy owner for a former one's lost piece.

**Test.** `TestNothingThatIsSentHoldsTheWatermarkForLong`. Without the deadline about half of its seeds failed.
