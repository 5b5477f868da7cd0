# Views that the writers hold, outside the plan

> Current. An undeclared panel is built once by the shards' writers, and held while it is read. The plan learns only what lasts.

## The problem

When 2,000 undeclared dashboards were opened, [about 1,200 dashboards failed every 10 s](../../runs/bad-day-at-half-before-serving.md) at half the fleet, with cores idle.
A first load was computed up to three times: exactly, as a view of the reader's own, and as the history of the learned view. The plan doubled through 400 versions, and 89% of the merged graphs were thrown away because one shard was still filling.

## The design

- A panel that the plan lacks goes to each shard's writer with its definition. The writer gathers builds for 10 ms, and those of the same producers share a job.
- The view is held by that replica alone, under an ID of its own. It is not copied, saved or sent to collectors, and has its own budget.
- Once a read has moved on with the present, the view gets its new steps and repairs unasked, in work of its own, with programs and recent samples of its own.
- A first load that is refused or abandoned goes on into its results cache.
- If a writer dies, the next one computes only the steps that the readers' caches lack. If it only lags, builds go to another replica, but steps stay with the writer.
- A query is learned after ten minutes, or at once if it asks for `source=summary`. The planned view then inherits the steps.

Views that readers computed for themselves are gone. History and warming for learned views stay, since a dashboard that is opened daily needs them.
So do shedding, the retries for late samples, and the line of first loads, which was nearly empty in the rush but bounds them after a death.

## Numbers

**The target, at the whole fleet, was not met in these.** No checked answer was wrong, but the last four runs at the whole fleet left no verdict of the checker.
Each row is one run of `bad-day.yaml`, on eight servers at the whole fleet and on six otherwise. Those builds have other changes too.

| fleet | cores | build | the rush |
| --- | --- | --- | --- |
| whole | 64 | before | 81% of the day's dashboards failed |
| whole | 64 | as `efc2d950` | 78% of the day's failed. Builds waited for turns beside idle cores, and one machine lost half of its cores |
| whole | 64 | as `31b72c25` | 6,000 to 7,000 answers a second, and 500 to 2,000 refusals |
| whole | 64 | `fa20c42f` | 400 to 1,000 refusals a second. The judge's own machine was full, and made every sender late |
| whole | 64 | `d87067ae`, with a faster judge | 7,500 to 8,000 answers a second. Up to 800 refusals until 90 s, and about 75 from 100 s. The backlog still failed most dashboards |
| whole | 64 | `679c900d` | Pushes fell to a seventh in the opening, while the host took a third of the judge's cores. With the fleet late, refusals rose to 3,500 a second before the backlog |
| 0.08 | 5, busy | `efc2d950` | None failed. In the worst minute the p99 was 156 ms for open dashboards, and 2.3 s for all. Declaring `bridge` took 2 s |
| 0.07 | 5, very busy | about `6be4d6ab` | 185 ms and 2.9 s. One declared panel was incomplete without excuse |

In a small run of `31b72c25` the rush passed, and then the backlog with a dead server failed 89 to 184 dashboards every 10 s.
A second rush, `tools/judge/workloads/stampede.py`, has other windows, steps and shapes on `teams.yaml`. At 0.05, with a server killed, none failed without excuse, and the p99s were 193 and 228 ms.
Writing it showed that long lists and sketches that are too coarse were never held. They were by the time it ran.

### Panels of one host

350 dashboards of one host each, among 1,000 hosts, for 60 s. The two builds took turns.

| refreshed from | core-seconds | p99, ms | MiB |
| --- | --- | --- | --- |
| held views | 97, 97, 115 | 65, 49, 107 | 1,787, 1,773, 1,793 |
| cached exact results | 91, 91, 99 | 36, 31, 44 | 1,614, 1,598, 1,623 |

Exact results won, by their first loads. The refreshes cost about the same.
A first look that finds the exact budget idle now goes to raw samples. We kept views for the refreshes all the same, since at full size the exact budget refused about half of what it was asked in the rush. That is an inference: the two were not compared there.

## Wrong guesses

- **That a server can tell a busy machine by how long its threads wait.** It cut itself to two turns with three or four cores idle. Turns now go by the machine's idle cores as well.
- **That a slow writer's views should move to another replica, and stay there.** All three replicas ended up following them, and summaries took 13 cores after the opening.
- **That a refresh could share a request with builds.** It waited for them.
- **That each viewer should ask for a step that is late.** They asked every writer in turn, under one lock. Now one asks every 250 ms.

## What stands in the way

[Viewers now wait](the-opening.md) where they were refused. The opening has no one large cost. At full size the builds took 201 core-seconds, among them 52 to read samples, 36 to evaluate, 35 to deliver, 26 to bind series, 19 to fill the stores of recent samples and 16 to finish.
A flood of new queries that could be held is refused only once their producers have been found.
A rush does not hold once the whole fleet is late. Readers' mends of held views then wait for turns, and unlike those of planned views are not declined when the line is long.
