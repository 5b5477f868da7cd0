# A target that a source on the network dropped while its collector was down stayed absent

**How it showed.** An HTTP, DNS or Consul source lost its last target while the collector was stopped, or was one of a job's several sources. The target paged as dead until it was retired.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The library passes on the same empty list for a source that has no targets as for one that has not answered.

**Fix.** The collector stands between each source and the library, and sees its first answer. An answer by HTTP is whole, and counts even after an error. [Kubernetes needed more](../alerts/last-target-removed-during-a-restart.md).

**Test.** `TestASourceOnTheNetworkThatAnswersWithNoTargetsHasAnswered`.
