# Some checks could not fail in CI, and others had been loosened

**How it showed.** By reading. CI passed if it could not have namespaces, never reached the check of `--memory` or the ending of an overdue series, and ran no scenario with alerts, pauses, old disks, power cuts, moves, backups, recoveries or deletions.

**Cause.** Tests skipped or returned early wherever they ran, and several limits had been widened after a failure.

**Fix.** What lacks a program, a privilege or an answer to spoil now fails in CI. The check of memory runs once more without the race detector, and the trial waits for the ending. `tools/hostile` attacks for 30 s, without its limits on latency, which 3 of 7 runs missed on a busy machine. Eight more scenarios are `short`, each after ten passes in a row.
`tools/scale` has no bound on its queries in flight and opens all dashboards at once, as before it failed. It hides a single absent host, and demands that one which is back after a gap is named. It excuses withholding only [between the two scrapes around a restart](a-restart-in-the-small-fleet.md). The simulation's oracle excuses each refused sample on its own. The test of backlogs allows 3 minutes, of which it takes 2:47, and has its crowd of 300 again.
Three trials demand at once from raw samples what summaries may take a step for. `power-cut-all` demands that the two refuse, `prefetch` that every server has prefetched, and `prefetch-delete` records refusals and needs half of its sums answered.

**Test.** They are the tests. Some remain as they were:

- The simulation's oracle still excuses all of a producer's series for one's refused sample.

**Cost.** CI takes over twice as long.
