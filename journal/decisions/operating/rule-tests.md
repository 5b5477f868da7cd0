# Unit tests of rules

> Current. `vouch rules test` plays promtool's files through a real shard, engine and ruler, on a simulated clock.

## The problem

With two hosts of three silent, `promtool test rules` says that a rule on traffic fires, and a cluster leaves it unknown. A team could not check in CI what would page.

## Options

| option | outcome |
| --- | --- |
| Prometheus's rule manager, with a check for silent hosts beside it | Not built. That is a second policy for missing hosts, and a test would pass by it while the cluster did otherwise. |
| A real server, with the input imported | Not built. Who is missing goes by the clock, so a test of an hour would take an hour. |
| **One shard, the engine and the ruler's own steps, with the clock in hand** | Chosen. The input is pushed at its times, the shard ticks every 2 s, and a step is decided once it is complete. |

- **Time.** A test begins in 1970, and to a shard and a ruler the time 0 means "never". So it is played in 1997, and `time()`, `timestamp()`, `@` and the date functions are rewritten to see the test's own time. A template's `now` is not.
- **Every tick is played,** since a shard takes a longer pause for its own outage. So a test may span 100 days, and one of Prometheus's own, of 1,000 days, is refused.
- **Only the alerts that a test names are decided,** unless something reads `ALERTS`. So unlike in promtool, an alert that fails and has no case fails no test. Each recorded name is read once, at the last case.
- **Floats may differ by 1e-14 of their size,** whatever `fuzzy_compare` says, since our sums are rounded once. Each group runs at the file's `evaluation_interval`, as in promtool.

## Against promtool

Wikimedia's public alerts have 205 files of tests, written for Prometheus 2.

| files | here |
| --- | --- |
| 177 | pass as they are |
| 26 | fail as unknown, since an input ends before `eval_time` and counts on the lookback. With each last value repeated, all pass here. So do 25 in promtool 2.42, and one was stopped there after 15 s |
| 2 | expect a value of Prometheus 2's closed windows, such as 4 for our 4.003 |

So one file in eight needs longer inputs, and the failure says so. A switch that fills them in was not built: it would hide just what the command is for.
Of the files that Prometheus 3 tests promtool with, one fails in three cases for such inputs, and one for its 1,000 days. The one that must fail by the last bit passes. promtool 3 itself could not be had.

On three busy cores, the median file took 67 ms, and the slowest 47 s: it has two tests of 40 days at one step a minute. All 205 took 150 s, one after another.
Of 34 respellings of a test file, as by other editors, none was misread. One with a space in `start_timestamp` was refused, and is now read.
