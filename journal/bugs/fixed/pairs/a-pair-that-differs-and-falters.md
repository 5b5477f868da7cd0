# A pair that differed in its labels, and also faltered, could be miscounted for an interval

**How it showed.** In about 3% of the enumerated worlds of two replicas that relabel, fail and lose requests, and 8% of those of three senders, a clean answer had both the old and the new series, or lacked one.

**Found by.** `tools/worlds`.

**Cause.** Nothing checked what the splice had published. It went wrong in three main ways:

- A lane published a series behind the seal, and the marker that ends its rival's view waited 7.5 s for the rest of the scrape.
- A newcomer that had shared no series with anybody was nobody's rival, so both views were published.
- A published marker hid another lane's value from just before it.

**Fix.** The verdict [compares what answers show with each sender's view](../../../decisions/pairs/one-view.md), and names any time at which it is nobody's.

**Test.** `TestAPairThatDiffersAndFaltersShowsOneView`, `TestARelabelledTargetNeverCountsTwice`, and `TestWorlds`.
