# Some checks could not fail in CI, and others had been loosened

**How it showed.** By reading. CI passed if it could not have namespaces, never reached the check of `--memory` or the ending of an overdue series, and ran no scenario with alerts, pauses, old disks, power cuts, moves, backups, recoveries or deletions.

**Found by.** The outside review of 0.2.

**Cause.** Tests skipped or returned early wherever they ran, and several limits had been widened after a failure.

**Fix.** What lacks a program, a privilege or an answer to spoil now fails in CI. The check of memory runs once more without the race detector, and the trial waits for the ending. `tools/hostile` attacks for 30 s, with its own limit of 6 GiB as the servers' `--memory`. Eight more scenarios are `short`, each after ten passes in a row.
`tools/scale` has no bound on its queries in flight and opens all dashboards at once, as before it failed. It hides a single absent host, and demands that one which is back after a gap is named. It excuses withholding only [between the two scrapes around a restart](../testing/a-restart-in-the-small-fleet.md). The simulation's oracle excuses each refused sample on its own, and only for its series. The test of backlogs has its crowd of 300 again, and [its 2 minutes](../ingest/backlogs-lost-their-turns-as-they-caught-up.md).
Three trials demand at once from raw samples what summaries may take a step for. `power-cut-all` demands that the two refuse, `prefetch` that every server has prefetched, and `prefetch-delete` records refusals and needs half of its sums answered. The seeded bug `revoked-lease-used` changes the shards' lease alone. `many-no-log` catches it, since a server that has lost only the log keeps its lease on the rules.

**Test.** They are the tests. One stays weaker in CI than by hand: there, `tools/hostile` allows no honest request to fail and their median to take a second, but does not hold them to 100 ms more than in peace.
That limit measures the machine too. Three of 7 runs missed it on a busy one, and on two shared cores the p99 of acks was 247 ms where 165 were allowed.

**Cost.** CI takes over twice as long.
