# An upgrade from 0.3 pages for every host of a Prometheus Operator's pair (open)

**How it showed.** `up == 0` fired for all healthy hosts, and their sum was refused. That took five minutes, or far longer if old and new gateways had run side by side.

**Found by.** Independent testers, on real processes.

**Cause.** A gateway since 0.4 takes `prometheus_replica` off, and nothing ends the series that have it.

**Fix.** None yet. Keeping the label in clusters that were founded before format 6 would cause the same pages in those that have run 0.4. The roster would have to end each old series when its replica sends the new one.

**Test.** `TestAPairWhoseReplicaLabelBeginsToBeTakenOffPagesNobody` in `internal/ruler`, which is expected to fail.
