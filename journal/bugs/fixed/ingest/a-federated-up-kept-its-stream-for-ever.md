# A collector kept a stream for every pod that it had ever federated

**How it showed.** A day after a pod had left `/federate`, its stream still sent empty batches, and the pod was not retired.

**Found by.** The outside review of 0.2.

**Cause.** Any series named `up` was expected to end in a stale marker, which one with its own timestamp never gets.

**Fix.** What keeps a stream running is now a target that is to be scraped. A series with its own timestamps ends when a scrape succeeds without it.

**Test.** `TestAnUpThatIsNoTargetsOwnDoesNotKeepItsStreamRunning`, `TestARemovedTargetEndsAndLeavesNoFile`.
