# `helm upgrade` stopped all ingest

**How it showed.** Every collector and gateway was replaced before the servers were. Pushes got a 503, and every pod paged as dead.

**Found by.** An independent test of the manual.

**Cause.** Readiness ignored the format that the servers tell, so each new pod let the rollout go on.

**Fix.** A collector is not ready while the servers' format is older than its own. The first node's collector is still replaced, and its targets are silent until the servers are upgraded. It tells the old servers that those targets are waiting, so they page nobody. Servers of 0.3 cannot be told that, so [the chart keeps their collectors](../alerts/an-upgrade-from-0.3-pages-its-first-node.md).

**Test.** `TestACollectorIsDeniedWhileTheServersAreTooOld` and `TestServersThatAreTooOldHearWhomTheyKeepWaiting`.

**Cost.** The rollout of collectors and gateways waits until the servers are upgraded. An upgrade from 0.3 takes a second `helm upgrade` after that, to replace the collectors.
