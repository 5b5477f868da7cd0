# Any newcomer could be taken for the successor of a dead host

**How it showed.** A host with two jobs died just after an unrelated producer had started, and neither `up == 0` nor `vouch_producer_absent` fired. Three dark database hosts were shown at half their traffic once three web hosts started.

**Found by.** The outside review of 0.2.

**Cause.** A newcomer fitted unless a label that all its series shared contradicted the absentee's, and a host with two jobs shares no `job`. One that had already gone fitted too.

**Fix.** A successor has the same jobs, and in each a series with every label that the absentee's series of that job share, apart from the personal ones. It must have outlived the absentee. On a graph, a group whose label no successor has stays withheld unless some producer is complete in it.

**Test.** `TestAStrangerReplacesNobody` and `TestAGroupThatNoSuccessorHasFedStaysWithheld` in `internal/query/coverage`.

**Cost.** A deploy without stale markers that drops a job or a target label looks like a death. A newcomer of the very same kind [can still hide a death](../../../limits/a-newcomer-hides-a-death.md).
