# The scenarios, the reproductions and the long runs, after the last fixes

> The scenarios, the reproductions and the long runs after the last fixes, with one scenario that fails on speed.

No scenario found a lost sample or a wrong answer. **`dashboards` [still fails its limit on speed](../bugs/open/a-rush-of-dashboards-slows-summaries.md).** All ran on one machine of 32 cores, mostly at a load of 20 to 40.
`635e9177` is the last commit that changes the system. It differs from `b68397bc` by [a fix that was undone](../bugs/fixed/completeness/pushed-target-fails-under-new-labels.md), and by [one to sign-offs](../bugs/fixed/completeness/a-sign-off-before-a-first-seal.md).

| commit | what | result |
| --- | --- | --- |
| `79cd8899` | the 39 seeded bugs | all were caught |
| `79cd8899` | `tools/alerts -long` | passed |
| `57393a35` | the 201 reproductions of this version's bugs | passed |
| `0f4d0454` | the scenarios, until they were stopped for a later commit | 62 passed. `write-flood` did not start, since one of its ports was taken |
| `b68397bc` | all 83 scenarios, once each and seven at a time | 82 passed. **`dashboards` failed**, with a p99 of 179 ms |
| `b68397bc` | the 201 reproductions | passed |
| `b68397bc` | the 30 older ones | passed |
| `b68397bc` | `tools/hostile`, timed, for ten minutes | passed |
| `b68397bc` | 5,000 new untidy fleets | **three failed**, as on `79cd8899`. One is fixed since, and [the](../limits/an-imported-target-that-was-never-scraped.md) [others](../bugs/open/refused-history-withholds-another-job.md) are known issues |
| `b68397bc` | the README's first command, on a fresh clone | worked |
| `635e9177` | 2,000 untidy fleets, half of them new | passed |
| `635e9177` | the recorder, on seeds 28001 to 28004, run by an author | three passed. **In 28002 some beats never paged** (P86). Rules had stood still for 70 s, and the two hosts whose pages were read had [several episodes in that catch-up](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md), of which the later ones paged |

The reproduction that [failed before](fault-check-6.md), with one client's idle connections, failed once more on `79cd8899` while it was being studied on starved cores. Its queries were refused as `incomplete`, and rightly: its own producers had been silent for over 30 s.
