# A pod that stopped before its agent paged as down after a deploy

**How it showed.** In a rolling deploy without stale markers, each pod exited 10 s before its agent, so its last two scrapes failed. `up == 0` and `avg(up) < 0.7` fired with a `for` of a minute, though all new pods were healthy.

**Found by.** A tester of [the fix for failing jobs](the-runs-of-a-failing-job-never-paged.md).

**Cause.** A series whose only change was in its last two minutes was taken for a job's report, and got no made-up marker.

**Fix.** A late change of `up` is no report. The `up` of a pod that lived under two minutes is still left alone, like its other series, or a load per pod would count such pods on one side only.

**Test.** `TestAPodThatStopsBeforeItsAgentIsNotDown` in `internal/ruler`.

**Cost.** A pod that fails and is replaced before the `for` is over does not page, as with stale markers. Brief pods, and a series such as `ready`, remain [a known issue](../../../limits/old-pods-delay-a-page.md).
