# A team's new target takes over the failure of a namesake whose sender is paused (open)

**How it showed.** A team had two clusters whose targets share `job` and `instance`, and whose `up` it may not write. The first one's target failed, and its Prometheus was paused for 45 s while the second's started.
`sum(m{cluster="0"}) or vector(0)` went from refused to a clean 0. It stayed so after the first resumed, and sent an `up` of 0 every 5 s.

**Found by.** A tester of [the fix that caused it](../fixed/access/refused-ups-on-a-shared-exporter.md), with real Prometheus servers. Earlier versions took the two for one target even without a pause.

**Cause.** `TakeOverFormer` takes a target that begins while its namesake is silent for that one under new labels. Its success then ends the other's series, and nothing undoes that when the other is heard again.

**Fix.** None. Without `TakeOverFormer` the test's failure stays named, but that rule is what lets a failing target recover under new labels without a marker. A fix would give the turns back once the former has another.

**Test.** One case of `TestATeamsFailureStaysNamedIfANamesakeBeginsWhileItsSenderIsPaused` in `internal/collector/receive` is expected to fail.
