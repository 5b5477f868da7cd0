# A target that is removed while its collector is down can still page as dead (open)

**How it showed.** The only pod that a job had found was deleted while the collector was stopped. It stayed absent until it was retired.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Most cases can be told apart](target-removed-while-collector-was-down-paged.md), and the collector [sees each source's first answer](an-empty-source-left-its-last-target-absent.md). But Kubernetes discovery says nothing at all when it finds no object, just as when the API server hangs. So it is for each namespace that a source lists, unless [the target is known to be of another](one-slow-service-ended-its-targets.md), and also if [a reload](a-reload-of-discovery-ended-healthy-targets.md) has changed the source.

**Fix.** None for that. Ending the target on a guess would turn a discovery that is down into clean answers without its hosts. A timer would be such a guess, and would run out only after the page.

**Test.** `TestTheLastTargetOfASourceOnTheNetworkEndsIfItGoesDuringARestart`, which is expected to fail.
