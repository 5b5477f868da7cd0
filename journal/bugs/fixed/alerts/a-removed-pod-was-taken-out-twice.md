# A removed pod was taken out of a summary twice

**How it showed.** With a real Prometheus that replaced a pod every 10 s, a clean `sum(load)` from summaries was 210 where the exact answer was 220, and stayed so. The canary raised `VouchSummaryWrong` in four of five runs of ten minutes. No release had it.

**Found by.** The first run of `TestPodsThatComeAndGo`, which counted that alert as a false page.

**Cause.** The stale marker of a target's `up` ends all its series, and the roster publishes their markers. Prometheus's own marker for `load` then came in another queue, with the very same time. It was new to its lane, so its place was taken for vacant, and noted as a hole. That hid the roster's marker from every earlier position. So an old cut changed, and the repair of a summary took out a value that had never gone in.

**Fix.** A sample that is new to its lane, but not newer than its published series, is looked up there. A value in the place of the roster's marker is refused, like any second value.

**Test.** `FuzzPodsThatComeAndGoLeaveSummariesAndCutsRight` in `internal/query` compares summaries and the cut before with exact answers after every push. Two of its three seeds failed, and 90 now pass.

**Cost.** One comparison for each sample, and one look-up for such markers.
