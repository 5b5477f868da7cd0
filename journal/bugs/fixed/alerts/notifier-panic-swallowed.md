# A panic in the notifier was swallowed, and no rule paged again

**How it showed.** A rule got `keep_firing_for` while it was catching up, or two servers decided one rule that was behind. The first server then sent nothing at all, and looked well.

**Found by.** The outside review of 0.2.

**Cause.** Steps that are caught up together are each decided on the state that the one before leads to. The ledger applied them to another state, so an alert met a step that had no evidence, and the notifier read a nil pointer. A deferred wait for another goroutine then held the panic up for ever.

**Fix.** An alert keeps its last evidence, and the notifier does without any. Once one of a rule's decisions in a record is void, so are the rest. The wait is no longer deferred.

**Test.** `TestDecisionsThatFollowAVoidOneAreVoid`, `TestAPanicInTheNotifierIsNotHeldUp` and `TestAnEditDuringACatchUpLosesNoEvidence` in `internal/ruler`.

**Cost.** Each record of the alerts' log now carries the cluster's format. The rest of a batch is void only in format 5.
