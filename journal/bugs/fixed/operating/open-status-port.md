# The chart let anybody in the cluster reload a collector and list its targets

**How it showed.** It was found by reading. The Helm chart opens a collector's status port for the kubelet's probe. That port also served `/-/reload`, and `/api/v1/targets` with the targets' URLs and discovered labels.

**Found by.** The outside review of 0.2.

**Cause.** A host's credentials have no certificate, so the port cannot ask for a token, and everybody who reached it acted as the holder.

**Fix.** On an open port with no certificate, a collector that has credentials serves those two only to loopback. Health and metrics are served as before.

**Test.** `TestAnOpenPortOfASecuredCollectorIsOperatedOnlyFromItsMachine` in `internal/collector`.
