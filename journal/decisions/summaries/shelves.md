# Older steps on a shelf

> Current. The steps that only an opening dashboard reads leave memory.

**The problem.** With half the fleet and nine minutes of history, cells were 0.2 GB of a server's 1.9. Dashboards keep an hour, so for the whole fleet we put them at 1.3 to 2.4 GB on each of three servers, plus a quarter as room for garbage.
Our large runs never showed that, since they load eight minutes. Yet a refresh reads only the newest step, and has the others from the results cache.

| option | verdict |
| --- | --- |
| Compress old blocks | Not built. About 8 of a cell's 14 bytes are the digits of an exact sum, so we expected a third at most. |
| Map a file, and leave every reader as it is | Not built. A failing disk would end the process, and a hanging one would hold a goroutine outside any system call, and with it the next collection. |
| Read from the file of saves | Not built. That is rewritten whole, and joins steps differently. |
| **Nameless files, read with a checksum** | Chosen. The garbage collector closes a file when no extent points into it, so nothing counts references. |

A read that fails is a missing step: the exact path answers, and the history is filled again. So the files are never synced.
Shelving follows each checkpoint, and is left out for a shard with under 8 MB of summaries, or a disk with little room. The budgets still count the shelved bytes, so no view is kept or closed because of it.

**Measured** once, on one server with 1,000 hosts and an hour of history: the live heap fell from 195 MB to 160. All 150 checked answers were right. The whole fleet's hour has not been run, and opening a dashboard was not timed.

That run also showed a mistake. A block waited until its newest step was three minutes old, so a backfill stayed in memory for up to six, just when the heap is at its peak. A long block is now split.
