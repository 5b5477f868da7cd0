# The scenarios and the reproductions, after the fixes for what testers found

> The scenarios and the reproductions after the fixes for what testers found, with one failure of each.

No scenario found a lost sample or a wrong answer. **`dashboards` [still fails its limit on speed](../bugs/open/a-rush-of-dashboards-slows-summaries.md).** All ran on one machine of 32 cores, beside other work, and none on the last commit that changes the system.

| commit | what | load | result |
| --- | --- | --- | --- |
| `e29b1c9b` | the 201 reproductions of this version's bugs | about 40 | 200 passed. **One failed:** while one client held idle connections, honest queries got a 503 |
| `e29b1c9b` | the 30 older ones | the same | passed |
| `ef9dfced` | all 83 scenarios, once each and seven at a time | 20 to 60, and up to 200 for the last ones | 82 passed. **`dashboards` failed**, with a p99 of 706 ms |

That reproduction has failed in the same way before, when its own producers fell silent and the query was rightly refused. Here too the 503s began about 10 s after their last push, but the script does not print the reason.

The seeded bugs other than the three that were rewritten, the long run of `tools/hostile` and `tools/alerts -long` were not repeated.
