# Recording rules as tiles

> Current. Recording rules as a cache of their steps, in the place of views and archives.

A recording rule's steps are a cache of its expression, in tiles of 256 steps, and a recorded name is resolved in `Select`. That one mechanism replaces expansion and archives.
Seven of Sloth's SLOs used to be too many. Now three servers keep 1,000 with 30 days behind them, and read all the budgets in about 30 ms.
`internal/query/recording/doc.go` follows one query through it.

## The problem

A recorded name was [replaced by its rule's text](recording-rules.md) before a query was planned, and a second mechanism, [archives](rule-archives.md), kept old steps. Sloth's rules
failed because all the rules of a name were joined into one expression. One 30-day error budget took 12 s or was refused for memory, because `r[30d]` became a subquery of 172,800 steps at each read.
Nine small layered rules were refused as too large. Text could not express a bare range over recorded and sent series, a selector with no name, or a rule that reads itself. Eight known issues had that one cause.

## The options

| | for | against |
| --- | --- | --- |
| write results back as samples, as Prometheus does | simple | a new rule has no history, late samples correct nothing, and nobody is named |
| evaluate rules in `Select`, and keep expansion for exact names | closes the known issues | two mechanisms, and a month's window still costs a month |
| **keep the steps as a cache** | closes both | it must know when a step is out of date |

A model of the cache, with no cuts, evidence or network, read 1,000 budgets with an hour of samples in 4 ms, against 1.5 ms for as many stored series. With 30 days, a new step of one SLO took it 26 ms, which would be 1.7 cores for 1,000.
So the tiles needed totals.

## Where it departs from the first design

- **No owners.** Each group was to have an owner and a standby, which readers would ask. But every server has all the samples and summaries, so each keeps the tiles that its own clients read.
  That needs no protocol, no handover and no cut that two servers agree on. The price is that three servers which are all read do the work three times. The figures below include it.
- **Evidence is not stored with the values.** An absence can be closed, withdrawn or retired without a revision, so stored evidence would have needed a second kind of invalidation.
  Each request works out from the rosters who is named and what is withheld, as it does for raw samples. Where absences change a *value*, as in an alert's readings or a range that leaves out withheld steps, the step carries a hash of them, its *basis*.
- **Aggregations are judged by the rules' syntax.** With no counts stored, `sum(instance:cpu)` needs to know which hosts feed which group. Package `coverage` already works that out from an expression, so it is shown the rules behind their names.
  That expression is never evaluated. Beyond 256 rules, or over pinned steps, a group is withheld wherever one of its series is.
- **Plain floats, not the raw store's chunks.** A tile may have any subset of its steps, so a graph of a month evaluates one step in hundreds, and a late sample cuts a tile without decoding it. A point takes about 10 bytes.
- **Old archives are not rewritten.** Their files are read as the pinned steps of a rule whose text is gone. So the migration cannot lose anything, but an import no longer changes those steps.
- **The package is under `query`,** since `Select` is, and imports point down.

## What each change gained

These were timed on a busy machine, so trust the ratios.

| change | measure | before | after |
| --- | --- | --- | --- |
| one total for each run of 32 tiles | a step of a month's window | 472 µs, 434 KB | 109 to 117 µs, 68 KB |
| the results cache takes recorded names | refreshing a recorded sum of 2,000 hosts | 388 µs | 14.7 µs |
| | `topk(5, host:cpu)` | 48 ms | 15.4 µs |
| both, and the book of rules is built before an edit is applied | the slowest read of one budget while an SLO is loaded | 54 to 69 ms | 2.7 to 31 ms |

A panel from summaries refreshes in 6.4 to 6.9 µs. When memory is short, old tiles that only long windows read keep just their totals, which take a fifth of the room. A month of 1,000 ratios at 15 s would otherwise take 1.7 GB.

**A wrong turn.** To make panels cheap, a recurring query on recorded names first became a rule with no name, with tiles of its own. A refresh of `sum by (depot) (host:cpu)` still took 291 µs.
The results cache, which was there already, takes 15.7 µs, so that code went again.

## 1,000 SLOs

`tools/bench/slos` loads 15 rules for each, at 15 s, over 30 days of samples. It reads all budgets once a second and one ten times, from each of three servers in turn, and checks every value against its own arithmetic.
Each server had 4 threads and `--memory 8GiB`. The machine's 32 cores had a load of 20 to 56 from other work. Cores are those of all three servers, with the reads and the 0.13 to 0.20 that they take without rules. A cell has every round.

| | all, p50, ms | the slowest | one, p50, ms | the slowest | cores |
| --- | --- | --- | --- | --- | --- |
| tiles with totals | 21, 23, 31 | 37, 30, 49 | 1.3 to 1.7 | 31 | 1.20, 1.22, 1.32 |
| with the changes above | 31, 31, 30, 34 | 50, 47, 42, 50 | 2.3, 1.7, 1.5, 1.5 | 8.4, 9.1, 9.3, 13 | 0.98, 0.98, 0.94, 1.02 |
| the same with each SLO's two alerts | 31, 26, 32 | 61, 70, 61 | 2.2, 1.3, 1.5 | 21, 48, 35 | 1.29, 1.16, 1.28 |
| no alerts, and one round trip to the other servers for a round of steps, not for each | 27, 23, 31, 37 | 41, 33, 42, 53 | 2.1, 1.4, 1.5, 1.8 | 4.6, 14, 6.9, 7.1 | 0.88, 0.79, 0.84, 0.79 |
| the same on the new roster | 29, 30, 27, 34, 31 | 42, 45, 35, 49, 37 | 2.0, 1.7, 1.4, 1.5, 1.6 | 8.3, 19, 5.7, 6.4, 8.7 | 0.71, 0.83, 0.68, 0.65, 0.92 |
| with merged selectors, beside fault tests at a load of about 60 | 89, 44, 41, 36 | 619, 388, 66, 49 | 4.7, 3.0, 2.5, 1.8 | 345, 25, 12, 11 | 1.31, 0.86, 0.75, 1.11 |

Loading the files took 3 to 6 s. Each server then needed about a minute for the history, and answered 429 meanwhile. It does again after a restart, since tiles are only in memory.
While one more SLO was loaded no read failed. But the slowest read of *all* budgets then took 210 to 411 ms. That is each server's first read after the edit, which misses the aim of 100 ms.
We took it for the new SLO's history, but a profile gives that under a fifth. Half was the roster matching the query's selectors, two for each SLO, against every producer again, and a quarter was listing them.
Selectors that differ in one value are now merged. The median of the five reads after an edit went from 195, 153, 156, 220 and 175 ms to 215, 130, 109 and 104, and the slowest was 605.
That last run was slower in all else. The machine's load probably explains that, but it was not repeated on a quiet one.

Now a server prepares its large queries before an edit comes into force, for at most 600 ms (`Engine.Foresee`). Alerts' decisions wait for that time. Each line is one run, at a load of 30 to 100.

| the slowest read of all budgets while one more SLO is loaded | ms, by round |
| --- | --- |
| each rule keeps the list of its selectors | 267, 129, 147, 158 |
| the query is bound, and its producers are found, before the edit | 170, 174, 147, 117 |
| the new rules' history is evaluated before it too | 30, 31, 24 |

So the new SLO's history was the cause after all. Its work is spread over other goroutines, which a profile of the request does not show. The second line only brought the next slowest read from about 52 ms to 33.
Rules with pinned steps behind them are not prepared.

Three more runs, of three rounds each, ran side by side on 13 cores that were kept for them. No read failed or was wrong.

| in nine rounds | all, p50, ms | the slowest | one, p50, ms | p99 | the slowest | cores |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 17 to 20 | 56 | 0.9 to 1.3 | 2.0 to 5.1 | 29 | 0.57 to 0.67 |
| while one more SLO is loaded | 17 to 20 | 45 | 0.8 to 1.2 | 1.6 to 5.2 | 6.0 | 0.55 to 0.94 |

One budget took over 10 ms only in each run's second round (20, 29 and 18 ms), so in the same half minute. The cause was not found.

## How it is checked

- `FuzzLayeredRulesEqualARecordingMadeInOrder` draws layered rules, with cycles, and runs them under late samples, deletions, edits and restarts. They must equal what Prometheus's engine records in order, also at old cuts. 70 seeds passed.
  Its fixed seeds fail if revisions are ignored, or deletions, or the cut, or if a session at an old cut shares its steps. They pass if the basis is ignored, which only a test in `tile` catches.
  Since summaries have one writer, 4 of 10 new seeds end in a refusal, because the test's stand-in for that writer computes no new steps while a query waits. With one that does, as a server's does, 20 of 20 passed.
- Once a deletion dropped only the steps that read it, seed 2 of 40 failed: a rule that *reads* a running total kept its later steps. Such rules now lose those too, and queries over them do without the results cache.
- That test found that an alert's *carried on* reading depended on the grid that it was asked for, in 14 of 60 seeds. [That is mended](../alerts/two-readings.md#the-same-at-a-step-whatever-else-is-asked). The *gone* reading differed in 1 of 40, after a deletion, and is compared only before one.
- `tools/upgrades` opens folders and backups with archives that the real binaries of 0.2 and 0.3 wrote.
- kube-prometheus's 96 recording and 143 alerting rules loaded unchanged. On made-up samples all 67 names could be queried, in 4 ms at most, and had the series of a Prometheus beside them, but for three of 30 days, of which only Vouch had history.

## What is still weak

- Nothing was measured on more than three servers, or with a rule that has a series for each of 40,000 hosts.
- A rule that reads itself is evaluated a step at a time. An import does not change its pinned steps.
- An edit starts a new version, whose history is evaluated afresh, even if its values are the same.
