# The last Kubernetes target that was removed while its collector was down paged as dead

**How it showed.** The only pod that a job had found was deleted while the collector was stopped. It stayed absent until it was retired.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Most cases can be told apart](target-removed-while-collector-was-down-paged.md), and the collector [sees each source's first answer](../completeness/an-empty-source-left-its-last-target-absent.md). But Kubernetes discovery says nothing at all when it finds no object, just as when the API server hangs. So it is for each namespace that a source lists, unless [the target is known to be of another](../completeness/one-slow-service-ended-its-targets.md), and also if [a reload](../completeness/a-reload-of-discovery-ended-healthy-targets.md) has changed the source.

**Fix.** If the library has said nothing of a namespace after a second, the collector asks the API server for one object of the source's role, with its selectors. An empty list is the answer. An error, or a list that goes on, is none, and is asked for again within 15 s. A timer was rejected: it would turn a discovery that is down into clean answers without its hosts.

**Test.** `TestTheLastTargetOfAKubernetesSourceEndsIfItGoesDuringARestart` and `TestOnlyAnEmptyListShowsThatKubernetesHasNoTarget`, against an imitation of the API server. No real Kubernetes was tried.

**Cost.** One more list for each empty namespace, from the API server's cache, when a source starts. It needs no permission that discovery does not.

**Once listed as:** A target that is removed while its collector is down can still page as dead.
