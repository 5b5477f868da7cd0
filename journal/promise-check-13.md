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

## What the fixes cost

    ONE_URL=1 tools/bench/run fleet.yaml vouch=bin/vouch,3 -- --scale 0.25 --senders 1000 --ruler --brief 0.98 --history 3m --duration 45s

The builds alternated three times on a quiet machine of 32 cores.

| build | cores | MiB | a dashboard's p99 in ms |
| --- | --- | --- | --- |
| `7b64f192` | 3.52, 3.48, 3.30 | 4,658, 4,786, 4,883 | 19.2, 12.8, 13.1 |
| `e96cfe21` | 3.36, 3.48, 3.40 | 4,843, 4,650, 4,906 | 12.2, 12.2, 11.6 |
