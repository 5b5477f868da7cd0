# The scenarios and the recorded runs, after the third batch of fixes of 0.3.0

> The scenarios, the reproductions and twelve recorded runs after the third batch of fixes, with one scenario that fails on speed.

No scenario found a lost sample or a wrong answer. **`dashboards` [fails its limit on speed](../bugs/open/a-rush-of-dashboards-slows-summaries.md).** All ran on one machine of 32 cores.

| commit | what | load | result |
| --- | --- | --- | --- |
| `9db10ea0` | `query-flood` and `alerts-flood`, ten times each, on ten cores each | 3 to 12 | passed, with a p99 of 14 to 47 ms and of 12 to 39 |
| in the middle of the fixes | `alerts-flood`, beside other work | about 130 | **failed on speed**, with 111 ms |
| `557efdbe` | the other 81 scenarios, once each and eight at a time | 17 to 39 | 80 passed. **`dashboards` failed**, with 123 ms |
| `557efdbe` | the 201 reproductions of this version's bugs, and the 30 older ones | the same | passed |
| `9f283af7` | `dashboards` six times, on ten cores | 7 to 31 | **five failed**, with 160 to 236 ms. One passed, with 106 and the bystander at 8 |
| `9f283af7` | `query-flood` and `alerts-flood`, once each | 6 | passed, with 47 and 26 ms |
| `9f283af7` | [the recorder](promise-check-5.md), on seeds 23001 to 23012, with no breach let pass | 28 to 39 | nine passed, and **three failed** |

The recorder's runs had three to six servers, TLS, upgrades from `e4d012a`, a short retention, wrong clocks, two lost disks and restores. None lasted 20 minutes. Its failures have had only one reader:

- 23005 and 23011 failed P57 after a restore, which had [lost a pushed marker](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md). 23011 also failed P58 and P61, since the recorder drops the successes from before a disaster.
- 23007, an upgrade, failed P57. A collector's series had gone without a marker 90 s before the format rose, so it was named for five minutes, as in 0.2.

The seeded bugs, the long run of `tools/hostile` and the scripts for the promises that the recorder does not check were not repeated on these commits.
