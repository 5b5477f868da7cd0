# What a read of the roster waits for

> Current. Reads behind the newest position, and what a scope keeps while absences change.

## The problem

We set out to work out who is absent once for each change, with bitmaps of producers. The whole fleet's profiles showed that this was mostly so already: scopes with the same members share their list of absentees, and follow a log of transitions.
`Changes` had 13% only because coverage works under it. Once [matching](matching-producers.md) was mended, reading the roster took 2% of the servers' time in calm and 5% in a backlog, nearly all of it in waiting for memory:

- **Hardly any query cuts at the newest position.** Each seal then took a producer's row, its trail and its history. In a backlog each member's state took a walk through that history, for every scope, and the one state that was kept was mostly of another cut.
- Whenever the served position moved, every scope counted all its members afresh.
- When one absentee changed, a scope sorted all its narrowed ones again. It matched its selectors anew for each absence, and for every host with delayed series.

## What we did

| | |
| --- | --- |
| **the past** | A producer's last four seals lie side by side in a cache line. Its last four earlier states are kept with the positions at which they held, for up to a minute. A scope follows the served position by those who have had a transition since. Producers are looked at 16 at a time, so that their cache misses overlap |
| **the filter** | A scope keeps the places of up to 19 selected series of a host whose absences are changing, and merges its list in one pass |
| **delayed series** | A scope's verdict on an absentee lasts as long as that does |

`BenchmarkABadDay` has 4,000 selectors read eight mirrors of a shard of 2,500 hosts. These are microseconds for a refresh, in three alternated runs on a busy machine. Each row adds to the one above.

| | calm | limping | going dark | dark | backlog | a new selector |
| --- | --- | --- | --- | --- | --- | --- |
| at the start | 39; 41; 50 | 53; 58; 64 | 124; 148; 154 | 72; 87; 95 | 548; 564; 661 | 6,575; 7,645; 8,186 |
| matching | 40; 45; 46 | 47; 51; 67 | 150; 162; 163 | 86; 88; 89 | 553; 588; 743 | 1,811; 1,819; 1,851 |
| the past | 33; 42; 46 | 39; 43; 47 | 111; 116; 157 | 64; 70; 74 | 433; 439; 566 | 990; 1,065; 1,138 |
| the filter | 31; 31; 33 | 39; 44; 44 | 89; 102; 119 | 45; 46; 57 | 399; 402; 409 | 851; 1,007; 1,229 |

That day has hardly any delayed series. `BenchmarkSomeSeriesAreDelayed` went from 29 or 30 µs a read to between 3.5 and 5.3.
In the backlog of the whole fleet's `bad-day.yaml`, `View.Read` went from 5.3% of the servers' time to 3.6% by the first two. Those are single runs, with other changes between them.

The seals take 64 bytes for each producer. A scope's filter is [charged to its query](../../bugs/fixed/queries/a-scopes-absentees-were-not-counted.md).

## What we did not do

- **Bitmaps of the absent.** In a shard most scopes have 5 to 50 members, so counting them is not the cost. A reader needs each absentee's times and series, and a bitmap has neither.
- **Keep every absentee of the last minute,** so that no past is made again. A backlog makes tens of thousands a second, of nearly a kilobyte each with their catalogs.
- **Keep each scope's places for all its members.** We estimated that at 200 MB on a server.
- Find an absentee that has gone by its address, and not by a search of the IDs. It was written and not measured, since we could not show that no list has an ID twice.

**A backlog is still 13 times calm** in the benchmark, and the dark 1.5 times. Each returning host has a new absentee at each cut, and few readers have the same cut.

**Tests.** `FuzzACompletenessIsThatOfItsNaiveTwin`, `TestAScopeThatFollowsTheServedPositionReadsAsANewOne` and `TestAnAbsenceOfOneAmongManySelectedSeriesIsSeen`.
