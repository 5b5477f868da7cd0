# A rolling deploy paged on the last values of the replaced pods

**How it showed.** Ten pushing pods with 100 connections each were replaced without stale markers, one every 5 s. `sum(connections) > 1300` fired, and so did `time() - last_success > 40` for each old pod.

**Found by.** A tester of the core.

**Cause.** Nobody misses a replaced producer, so nothing was withheld or confirmed for it. But its last samples were still read for the whole lookback.

**Fix.** Before an alert begins, fires or resolves, the rule is evaluated again with the stale markers that replaced producers left out, and that decides. They are dated at the missed turn, but not before the successor began, so a pause between the two is no dip.
The check for missing hosts follows, with the same markers. The query over those who are present gets them too. A series that may be [the report of a job](the-runs-of-a-failing-job-never-paged.md) gets none.

**Test.** `TestTheLastValuesOfReplacedPodsChangeNoAlert` in `internal/ruler`. `TestWhatTheNewPodsDoStillPagesDuringADeploy` and `TestTheOneReportOfAReplacedPodStillPages` show that true pages still go out.

**Cost.** One more evaluation at each step at which an alert would change, for a rule with an instant selector on a pod that has just been replaced. It [can be left out under load](alerts-that-cannot-be-confirmed.md).
As with real markers, a value that a pod has only in its last sample may be gone before a rule's next step. Steps that change no alert are not checked, so last values can still delay a page or a resolution by up to 5 minutes, as in a Prometheus.
