# The advice for a pair of Prometheus servers doubled every page

**How it showed.** A webhook heard one alert twice, once for each replica.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus adds its external labels to alerts, `__replica__` included, and so does Vouch.

**Fix.** The documents have alerts drop that label. A server that looks for the cluster's alerts in Alertmanager no longer filters by a label that is dropped.

**Test.** `TestOurAlertsAreFoundThoughTheyHaveDroppedTheReplicaLabel` in `internal/ruler`.
