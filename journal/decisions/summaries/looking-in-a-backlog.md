# Views that wait for a backlog are left alone

> Current. They are not looked at, swept or tidied until something has happened to them, and their shard keeps its writer.

## The problem

With the whole fleet 20 s late, summaries took 9 cores where calm has 1.6. Evaluating was under a third of that. These are core-seconds of all servers.

| | 20 s late, in 80 s | after a power cut, in 65 s | the change |
| --- | --- | --- | --- |
| evaluating | 161 | 214 | |
| looking for views whose next step is due | 138 | 117 | A view remembers the feeder that decided. It is looked at when that has passed the step, or after 3 s |
| sweeping | 149 | 96 | A sweep knows each input's earliest change, and passes over views whose newest step cannot read it |
| looking for history | | 134 | A view that is far behind is looked at after an eighth of that time, and at most 10 s |

Three servers and a gateway on two cores showed two more, late in a drain.

- **Tidying searched the change log for each pinned view, on every replica:** 3 of 37 core-seconds, and growing. It now leaves steps alone until a later round has ended. In the next run it still took 1.7 of 37, after the drain.
- **The writers changed.** One server was taken for slow, and leases lapsed. Each new writer first binds every view and reads every window, and soon two computed for several shards. The backlog, which had been shrinking, then grew.
  While rounds are rationed, a shard's usual writer now stays for as long as its stream is heard.

**What failed:** at first any writer stayed. One that had stood in for a moment then computed beside the usual one for a minute.

## What each gains

`BenchmarkLooksInABacklog` has 5,000 views of 500 late hosts. Old and new ran alternately on one core.

| µs | old | new |
| --- | --- | --- |
| a look for new steps | 1,176; 1,074; 1,479 | 426; 462; 474 |
| a round's sweep | 3,608; 3,318; 3,319 | 343; 385; 397 |

A stalled view whose deciding feeder is overtaken gets its step up to 3 s later. A rule waits for that feeder anyway. Each view has 24 more bytes.

A backlog's scrapes are gathered until their record ends, by when the cache has lost what was fetched for their first pieces. They now ask for their lanes ahead, eight at a time.
In `BenchmarkFleet/convoys` a late sample took 304 to 343 ns, and takes 272 to 311, in six alternated runs each. A punctual one takes 250.
**Asking for a whole lane at once gained nothing,** since a request is cut off at 2 KiB.

## A minute without the gateway, on two cores

Each row is one run, on a shared machine. The gateway is back at 80 s.

| build | calm | thousands of scrapes owed, each 20 s from 80 s | |
| --- | --- | --- | --- |
| with [rations that heed idle cores](../queries/rations-and-idle-cores.md) | 91% | 76 84 78 62 52 54 58 | the writers changed at 170 s |
| and the tidying, the first rule for writers, and asking ahead | 83% | 69 61 38 26 14 2 1 | in after 105 s; dashboards still failed at 130 s |

With all of these, and quicker acks and gateways, a gap of 45 s at 71% passed once: the backlog was in after 50 s, dashboards were whole after 90 s, and no page was lost. A later build passed at 61%, and was whole after 70 s. **A minute at 80% was not run again.**
The 40 s between go on the round that was rationed, and on the mends of rules that catch up beside it.
