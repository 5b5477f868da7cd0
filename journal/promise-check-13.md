# Checks of 0.5 between its fixes

These ran on one busy machine, on the builds that are named. None is a check of the final build.

| check | build | result |
| --- | --- | --- |
| The recorder, ten finished seeds of its various shapes | `fb9150c5` | All failed, on presence after a restart. Some also hid a pair's scrapes, or [lost an `instance`](bugs/a-starting-server-changed-otlp-labels.md). |
| The recorder, four of those seeds | after `8f36f6f9` | Two passed. Two [named a pair](bugs/a-pair-is-named-around-a-failed-scrape.md) though every scrape was shown. |
| Rank, quantile and HyperLogLog bounds under faults; scrubbing | `fb9150c5` | 8,080 points were within their bounds, and 56 damaged segments were mended. |
| 66 fault scenarios beyond those that continuous integration had, without floods and storms | `48e98022` | All passed. |
| Upgrades from 0.3 and 0.4 with a pair, a collector and an import | `fb9150c5` | Raw values were the same. |
| The judge, at 5% of the fleet with pairs and rules | `6c05cd23` | No wrong answer, lost page or lost sample. |

The recorder audits restored clusters that have no senders, which [a default remote read refuses](bugs/remote-read-was-partial-in-silence.md). So it ran as a copy that adds `min_coverage=0`. A second reader found that as strict on samples.
