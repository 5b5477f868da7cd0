# One Prometheus of a pair read nothing by remote read

**How it showed.** The reply was empty, with no error.

**Found by.** An independent tester, on real processes.

**Cause.** Prometheus adds its external labels as matchers, and Vouch has not saved the replica label.

**Fix.** Such a matcher also matches series that lack the label. A gateway tells the server which labels those are.

**Test.** The reading Prometheus in `tools/e2e/import_test.go` has a replica label.
