# An eviction lost a collector's spool

**How it showed.** Scrapes that waited for the servers went with the pod.

**Found by.** A review of what the documents admit.

**Cause.** The chart kept the spool in the pod by default, so as to pass the `restricted` standard.

**Fix.** A new release keeps it on the node. That costs root and a `hostPath`. An installed release keeps what it has.

**Test.** `TestValuesReachThePodsThatTheyAreFor`. The lookup of an installed release is not tested.
