# A rule that waited over 15 minutes for its producers fired and was never sent

**How it showed.** A sender was steadily 16 minutes late, and its rule had `vouch_max_staleness: 30m`. The rule was firing, and Alertmanager heard nothing.

**Found by.** The outside review of 0.2.

**Cause.** An alert is held while its rule is 15 minutes behind the present, and the wait for late producers counted as being behind.

**Fix.** The rule's bound on staleness is allowed for.

**Test.** `TestARuleThatWaitsLongForItsProducersPages` in `internal/ruler`.

**Cost.** It changes what a decision does, and so needs format 5.
