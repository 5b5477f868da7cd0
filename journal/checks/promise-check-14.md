# The last check of 0.5

> The last check of 0.5.

Two checkers who wrote none of it ran `b4b2d9ea`, on 32 cores at a load of 87 to 220. One fix, to double pages, came after it.

| check | result |
| --- | --- |
| The recorder, seeds 141001 to 141012 | Three passed. No breach that was read lost a sample. |
| 381 reproductions | One refused honest readers, as it does on `0502bb33`. One could not run, and passed later. |
| 10 of hangs, and 30 older findings | All passed, but for one hang that did not finish. |
| 95 fault scenarios | Six floods and storms missed the 100 ms, and `query-flood` also had 312 failures that were not explicit. `slow` took 30.9 s to hand over. None is traced. |
| 40 seeded bugs | 36 were caught, and four did not finish. |
| `tools/alerts -long` | Two of 20 failed, with [double pages](../limits/two-episodes-share-one-page.md). |
| Seeds 300 to 2,299 of the simulation | 24 failed, of which only 564 passes on `0502bb33`. Twenty are too cautious, 672 and 2150 call a host down, and 1449 and 2091 count a producer as complete beyond its seal. |

Of the recorder's failures, two met [a restore's marker](../bugs/fixed/completeness/a-restore-made-up-a-marker.md) and [a leader's marker](../bugs/open/a-leaders-marker-outlasts-a-backlog.md), and 141012 resembles the second.
One had cuts of a recorded name expire under a short retention, probably since the recorder gives such names no lookback.
Five hid a few acknowledged scrapes of a pair: 141005, 141007, 141008, 141010 and 141011. The first also withheld a whole OTLP host once, and the last had two clean answers that differ. Those are open, and not traced.

The scenario `pair` also named its hosts once, while acks took 4 s beside other tests. It passed twelve times on three builds without those.

## What the fixes cost

The method is [the same as before](promise-check-13.md#what-the-fixes-cost).

| build | cores | MiB | a dashboard's p99 in ms | a page's p99 in s |
| --- | --- | --- | --- | --- |
| `7b64f192` | 3.14, 3.03, 3.25 | 4,829, 4,893, 4,930 | 14.7, 11.5, 10.7 | 5.0, 3.1, 3.4 |
| `b4b2d9ea` | 3.18, 3.14, 3.32 | 4,923, 4,611, 4,713 | 11.8, 11.7, 12.4 | 4.4, 5.1, 5.1 |
