# A target that is removed while its collector is down can still page as dead (open)

**How it showed.** The only pod that a job had found was deleted while the collector was stopped. It stayed absent until it was retired.

**Cause.** The library gives the same empty list for a source that has no targets as for one that has not answered. [Most cases can be told apart](target-removed-while-collector-was-down-paged.md), but not a source on the network that is empty or is one of several, nor any once discovery has had an error.

**Fix.** None yet. Ending the target on a guess would turn a discovery that is down into clean answers without its hosts.

**Test.** `TestTheLastTargetOfASourceOnTheNetworkEndsIfItGoesDuringARestart`, which is expected to fail.
