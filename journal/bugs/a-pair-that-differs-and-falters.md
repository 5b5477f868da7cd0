# A pair that differs in its labels, and also falters, can be miscounted for an interval (open)

**How it showed.** In about 3% of the enumerated worlds of two replicas that relabel, fail and lose requests, and 8% of those of three senders, a clean answer had both the old and the new series, or lacked one.

**Found by.** `tools/worlds`.

**Cause.** There are three:

- A lane publishes a series behind the seal, and the marker that ends its rival's view waits 7.5 s for the rest of the scrape. The answer is corrected then.
- A newcomer that has shared no series with anybody is nobody's rival, so both views are published. That stays.
- A published marker hides another lane's value from just before it, and that time is not named. That stays too.

**Fix.** None yet. The first could be named while it waits.

**Test.** `TestAPairThatDiffersAndFaltersShowsOneView`, which is expected to fail.
