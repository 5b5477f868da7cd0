# One pass over a host for all its absences

> Current. What it costs to find the groups that lack hosts, with thousands of shapes of query and a dark quarter of the fleet.

## The problem

Each operand keeps a count of the producers that its groups lack, and enters only the absentees that have changed. At full size that was still 5% of the servers' time with a region dark, 9% in a rush, and 0.8 GB of a heap.

A host behind a Prometheus has an absence for each of that sender's queues, and each is a different sixteenth of its series. Each absence took a pass over the catalog, an entry in a cache and often a class of its own.
In the rush, over half of the time went to one `count_values` about the whole fleet, which sorted and copied a group for each series of each dark host.

## What we did

`BenchmarkARegion` has 40,000 hosts, 3,840 shapes, and a quarter of the hosts behind senders of 16 queues. These are its mean microseconds for withholding from one query, as each change was added.

| | limping | going dark | dark | first asked | backlog | MB kept |
| --- | --- | --- | --- | --- | --- | --- |
| before; once, on that day's first roster | 706 | 520 | 82 | 2,543 | 681 | 263 |
| One pass gives a footprint, and absences are bitmaps tested against it. Timelines keep no edge that no step can lie beyond. Once | 601 | 314 | 48 | 1,432 | 348 | 98 |
| Groups stay sorted, timelines are merged in place, and memory is asked for in batches, here and in the roster. Three runs | 382 to 437 | 251 to 302 | 35 to 52 | 969 to 1,098 | 264 to 322 | 84 |
| Absentees' footprints are kept, and shared by hosts of one kind. Three runs | 417 to 424 | 192 to 220 | 30 to 43 | 911 to 1,047 | 198 to 219 | 157 |
| before, on the same roster, alternated with the last row | 969 to 1,068 | 612 to 631 | 78 to 95 | 2,629 to 2,849 | 651 to 688 | 263 |

The last three rows were run two at a time on four cores of a busy machine. A query with 200,000 withheld groups went from 4.4 to 4.9 s to 0.26 to 0.29, once its count is made. `count_values` now skips the sorting altogether, which was not timed.

At full size, one run each, with others' changes between them and **without the last row's change**. These are core-seconds of eight servers:

| | before | after |
| --- | --- | --- |
| thousands of shapes, 30 s of a dark quarter | 39 | 26 |
| the same, 105 s of the rush | 337 | 169 |
| the same, 70 s of the backlog | 48 | 86 |
| the public bad day, 95 s of the rush | 96 | 38 |
| the same, 90 s of the backlog | 110 | 99 |
| finding the label that the missing share, in that rush | 39 | 22 |

The backlogs do not compare well, since the runs refused different numbers of queries.

## What failed

**We first kept no footprint** for an operand that only picks labels, guessing that a pass costs little more than fetching one. The benchmark gave a factor of two. At full size a pass is several misses in a heap of 8 GB,
and entering absentees took more than before: 16 s for 11 in the dark, and 90 for 65 in a backlog. Keeping them costs 73 MB in the benchmark, where no two hosts have their series in one order.

**Bitmaps of producers, shared by all queries, were not built.** Hosts differ in their pods, their callees and the order of their series, so what could be shared is one metric of one host.
Queries are spread over the servers by their text. By our estimate from the profiles, a server has about as many pairs of operand and host as of metric and host, so a shared table would cost what it saves. Nor do hosts have the same absence: each has its own phase, and its own split among the queues.

## What stands in the way

A query that is asked for the first time still looks at each of its hosts, for about 5 µs, since a certificate gives a withheld group's exact coverage. Joins take about a third of that.
A bitmap would count a group in under a microsecond. We are far from that while hosts change: each operand enters each change by itself. With nothing changing, the cost is that of the groups, not of the hosts.

**Tests.** `TestHostsBehindQueuesAreJudgedAsTheNaiveTwinDoes` and `FuzzWhatIsWithheldIsThatOfTheNaiveTwin`. More seeds of the second showed that two groups which tied in all but being down came in either order, as they could before. The order is now total.
