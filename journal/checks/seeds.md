# What more seeds found

> What forty times as many seeds found once the rewritten parts met.

Completeness by series, incremental readings, the Raft log and summaries as a cache were written side by side, and each passed the simulation's default seeds.
We then ran forty times as many on all of them together, and fixed each class of failure, wrong answers first.
About one seed in 700 failed, in thirteen classes, and four of those were low numbers that passed for clean.

| class | first seed | kind |
| --- | --- | --- |
| a sample off its schedule made good what a recovery had lost | on Raft, 32 | wrong and clean |
| a frozen collector's last sample vouched for the freeze | with restores, 2243 | wrong and clean |
| a backlog over `--max-late` passed for a replay | 8193 | wrong and clean |
| a job that was refused whole was clean between its scrapes | fleets, 949 | wrong and clean |
| a producer with nothing to wait for held the watermark | 7153 | stale |
| after a pause, an overdue series counted as missing only from the future | 7399 | named, but not withheld |
| a gap depended on the order of its samples | on Raft, 35 | withheld too much |
| ended series took old steps out of a graph | fleets, 266 | withheld too much |
| an absent producer was complete only as far as its slowest series | fleets, 1296 | withheld too much |
| a collector with no seal withheld all of history | fleets, 1561 | withheld too much |
| a resource was taken for a collector | fleets, 2151 | named too much |
| a gap after a first sample could not be made good | 2429 | named too much |
| a producer was forgotten as soon as an outage had retired it | 7801 | named too much |

[The list of bugs](../bugs/fixed/before-0.4/bugs.md) has each, and `internal/query/seeds_test.go` its core in a few lines. A seed means another run whenever the scenario's draws change, so those tests are what keeps the fixes.

## Where the oracle was wrong

The promise waits for a pusher's *usual interval and usual delay*, and the oracle knew less than that. It capped an interval at 5 minutes even if it had come twice in a row. And it measured a delay
only between neighbouring samples, so a sender that samples every 15 s and flushes every 30 s seemed to have none. It now knows both.

## What was weighed

- **A refused job's interval.** Taking it to be a minute always needs no state, but withholds its groups for 90 s after a limit is lifted. Doing so only when `up` is refused misses OTLP, which has none, and the other
  queues of remote write. So a producer remembers when each job was refused. The first try took the last gap for the interval, and so mistook the pause between two episodes for one (fleets, 2484). It takes the shorter of two, as a series does.
- **When a series ended.** One time for each catalog would have been less code, but a producer that churns would then count as complete in every group that it ever fed, which shows what should be withheld. Each series has its own.

## Left as it is

Prometheus sends a removed target's stale markers 1.1 intervals after they were due. Until then nothing tells the target from a dead one, and the promise has it named 10 s past due. Waiting longer for everybody would delay every answer
by that much when a host does die. [A healthy fleet](../decisions/testing/produced.md) at 15 s had all of 17,674 queries answered and none withheld. `--absence-for` can give such a job a longer `overdue`.

A producer that is silent for over a day and a quarter of an hour is forgotten but for an outline of what it lacked, and no backlog can fill an outline. So that day stays named even if its samples come after all.
Keeping the series for as long as their samples could be taken would double the memory of every pod that ends without a marker.

## The seeds that failed later

Twelve more failed once refusals outlasted a retirement. The roster was wrong in all of them, and the oracle in none.

| seeds | cause |
| --- | --- |
| 2037 and seven others | A producer whose only samples were refused for their age was taken to have fallen silent, and so was named for a day. |
| 7383 | A refusal was named for too long. It went with [the guessing of intervals](../decisions/completeness/refused-samples.md). |
| 3421 | Between a series' only two samples, a gap was noted if they came in the wrong order, and none if they came in the right one. |
| 7301 | A late stale marker did not end a gap. It does now, if its batch shows that its scrape succeeded. |
| fleets, 1059 | Two senders wrote the very same series, a third of an interval apart. Each extra sample is now one out of turn, and the interval stays. |

Sweeps of 2,500 fleets, and of as many worlds with restores and on Raft, then found three more. Two lost requests with one sample between them passed for a doubled interval (fleets, 575), which now takes three.
Asking that of *any* long gap, and of collectors too, named healthy hosts in the default seeds. So did asking it of a series that had not been regular, in four of 10,000: one stray sample halfway between two had halved its interval. A pause was taken for the interval of a new series (restores, 1492), and a host that came after a restore was given a gap for it (Raft, 2114).

All 10,000 seeds then passed, and so did 2,500 each of the fleets, the restores and the worlds on Raft.

## Ten thousand worlds on Raft

Eight failed. None was the log's fault, and none gave a wrong value, but one would have kept a shard from starting.

| seeds | cause | wrong was |
| --- | --- | --- |
| 7385 | A collector that was frozen for over a day scraped twice as it thawed. The second gap was added to the first, past the most that a checkpoint may hold, and **that checkpoint could not be read**. | the roster |
| 2993, 4789, 7408 | Two late samples passed for two in a row, and so for a usual delay, although one had come between them just after an outage. The watermark waited up to 45 s too long. | the roster |
| 5730 | A hole after the query's last step was not named. | the oracle |
| 2554, 9753 | A refused series stayed missing while its producer was silent, as `docs/absence.md` says. | the oracle |
| 3007 | A stale marker that was older than its series' first sample was followed by a gap, likewise. | the oracle |

All 10,000 then passed. But we changed the oracle after seeing four of them fail, and one allowance was wider than the docs: if a producer had a refused sample
and a series that stopped without a marker, the oracle let it be named for ever. The second reading did not accept that, so it now ends after 5 minutes, if the producer has carried on.
With that bound we ran the default seeds, the two that needed the allowance and 1,000 new ones, but not the 10,000 again.
