# A failing job whose runs are new pods never paged

**How it showed.** A job ran every 30 s as a new pod, pushed three samples and left no stale markers. Its runs began to fail. `failed == 1` with a `for` of a minute, `sum(failed) >= 3` and `time() - max(last_success) > 100` were true as queries, and never fired. No release had this.

**Found by.** A tester of [the fix for replaced pods](a-deploy-paged-on-the-old-pods-last-values.md).

**Cause.** Each run replaces the last, so the check before an alert changes ended its series. Only one with a single sample was spared.

**Fix.** A series gets no made-up marker if it lasted under two minutes, or if its only change was in its last two. That is a job's report, and stays for the lookback as it does in a query.

**Test.** `TestTheRunsOfAFailingJobPage` in `internal/ruler`.

**Cost.** Such series of the pods in a deploy are again counted beside their successors', as in a Prometheus that is pushed to. A job that reports a changing value for over two minutes is still taken for a pod, and its last value goes when the next run has replaced it. Both are [known issues](../../../limits/old-pods-delay-a-page.md).
