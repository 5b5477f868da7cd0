# A `helm upgrade` from 0.3 paged its first node's targets

**How it showed.** The chart replaced the first node's collector before the servers. Its targets were silent until those were upgraded, and paged as dead.

**Found by.** It is what [an earlier fix](../operating/helm-upgrade-stopped-all-ingest.md) left.

**Cause.** The new collector tells older servers that its targets are waiting. Servers of 0.3 cannot be told that.

**Fix.** While a founder's pod runs an image of 0.3 and the release has another, the chart leaves collectors to be replaced when they are deleted. New servers take old collectors.
Starting the new collector beside the old one was the other way, but they may share a spool. Telling 0.3 that everybody is being refused would have muted each dead host meanwhile.

**Test.** `TestCollectorsAreNotReplacedWhileAServerIsTooOldToExcuseTheirTargets` in `packaging/helm`, with the real Helm and a played Kubernetes. It was not run on a cluster.

**Cost.** That upgrade takes a second `helm upgrade`. The chart goes by the image's tag, so it cannot help if that has no version, or if the chart is rendered without a cluster.
