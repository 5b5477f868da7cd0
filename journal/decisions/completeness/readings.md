# Readings that cost what has changed

> Current. Why a query costs no more when thousands of its producers are absent.

Each query looked at every producer that it could match, and copied, sorted and grouped every absent one, which took two thirds of a server when a region went dark.
Now the roster makes one shared line for a producer when it falls silent, queries with the same producers share one reading that follows those changes, and coverage is kept as counts by group and time.
With 10,000 of 40,000 hosts dark, a panel about the whole fleet takes 351 µs instead of 20,490, against 310 with nobody absent.

## The design

- **A turn** is anything that a producer does but raise its seal. Turns are rare even in an incident, so they go in a log, and each makes the producer a new *line*.
- **A cohort** is a set of producers, found by its members and not by a query's text. All panels of a dashboard, and the rules about the same service, end up with the same one.
  It reads the log of turns, or looks at its own members if those are fewer.
- **The watermark** comes from a heap of the seals as they were last seen. Those are lower bounds, so only the top is looked up. Once a sixteenth have moved, one pass is cheaper, and is shared by the cohort.
- **A roll** is the cohort's lines by ID. It is replaced, never changed, so the first 20 names are free, and what is new in it is found by comparing addresses.
- **A tally** has, for each class of producers that feed the same groups, the times at which the numbers of missing and complete ones change. A line that goes is taken out by entering it again with the opposite sign.
  Complete producers are counted only until no group needs more, so one dead host among 40,000 still costs a handful.
- **Revisions** are kept by the cohort too, less those that a later one reaches back as far as. A results cache asks with one binary search.
- Queries with the same selectors share their scopes and tallies. A coverage rule is made only once somebody is absent.

## Numbers

`BenchmarkAbsent` in `internal/query` refreshes four panels about the whole fleet every 5 s, through the engine and its results cache, with 8 shards. The figures are the median µs for one panel, at `c97ba07` and at `e277529`, which is the next commit.
*First* is the first viewer of a refresh, who also pays for the new step and for what has changed. *Again* is every other viewer. The machine was shared and busy, so differences under a factor of two mean little.

| hosts | absent | first, before | after | again, before | after | again with a full certificate, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | none | 98 | 70 | 32 | 6 | 27 | 4 |
| 5,000 | 20 dark | 139 | 73 | 70 | 10 | 57 | 8 |
| 5,000 | 20 flapping | 360 | 344 | 90 | 15 | 64 | 10 |
| 5,000 | 1,000 dark | 2,121 | 105 | 1,928 | 18 | 1,804 | 317 |
| 5,000 | 1,000 gaps | 2,479 | 103 | 1,890 | 18 | 2,464 | 419 |
| 5,000 | 1,000 flapping | 2,422 | 1,768 | 1,259 | 28 | 1,054 | 182 |
| 40,000 | none | 367 | 310 | 224 | 6 | 196 | 5 |
| 40,000 | 20 dark | 410 | 296 | 256 | 10 | 233 | 9 |
| 40,000 | 20 flapping | 646 | 472 | 278 | 16 | 234 | 10 |
| 40,000 | 1,000 dark | 3,324 | 381 | 2,592 | 10 | 2,838 | 341 |
| 40,000 | 1,000 gaps | 3,189 | 419 | 2,634 | 17 | 3,288 | 860 |
| 40,000 | 1,000 flapping | 3,946 | 1,751 | 2,423 | 22 | 2,504 | 216 |
| 40,000 | 10,000 dark | 20,490 | 351 | 19,750 | 17 | 20,894 | 7,391 |
| 40,000 | 10,000 gaps | 34,264 | 288 | 34,807 | 36 | 55,997 | 9,529 |
| 40,000 | 10,000 flapping | 33,818 | 16,749 | 21,960 | 44 | 21,734 | 7,508 |

*Dark* hosts stay silent. Those with *gaps* lost half a minute and are back. Of *flapping* ones, about half are new at every refresh, and each returns with a revision.

Two things changed later. Lines got the first 16 bytes of their IDs, so that ordering them misses the cache once and not three times: a full certificate of 1,000 dark hosts now takes 111 to 233 µs, one of 10,000 takes 2,106, and one of 10,000 with gaps still 8,914.
And summaries are now repaired by the query that reads them, which the first viewer of a flapping fleet pays for: 7,400 µs with 1,000 absent, and 27,700 with 10,000.

| | before | after |
| --- | --- | --- |
| 50,130 prepared expressions on 40,000 hosts | 434 MiB | 189 MiB, most of it syntax trees |
| one step of an alerting rule on the whole fleet, with 5,000 dead (`BenchmarkRoster`) | 7.8 ms with shared readings alone | 0.9 ms; 2.9 ms in a run on a busier machine |
| roster, coverage and naming, in a server's profile of the judge's `incident.yaml` at 0.06 with `--brief 0.9` | not run at this scale | 1.2 to 1.3% |
| the same for `tools/judge/workloads/flapping.yaml` | not run | 0.5 to 1.6% |

That profile showed the same fault in another place: every read of a table went through the whole backlog in the shard's journal. Each producer's lines there are now chained, so a table with few feeders follows only theirs. That was not measured on its own.

## Senders that are late, and keep sending

After an outage, and under an overload, thousands of senders are neither silent nor on time. Coverage then took 22% of six servers at an eighth of the fleet, and 66% of one with the whole fleet.
`BenchmarkAbsent` had missed that for two reasons: none of its hosts is steadily late, and they have three series each. `BenchmarkAThirdIsLate` has 6,000 hosts of 100 series.

1. **A shared scope keeps its decision about slow producers** (`roster/slow.go`). Whether one is absent depends on the request, so each query made a new line for each. Coverage knows lines by their addresses, and so entered them all again.
   The decision now holds for a range of requests, and all scopes get the same line for it. A second viewer of a panel with 2,000 hosts that are 75 s late went from 9,819 and 10,084 µs to 25 and 27.
2. **A catalog has an overview** (`roster/overview.go`). Entering a line passed over the producer's series up to three times, only to find that none had begun or ended lately. By the profiles, entering one went from about 2.1 µs to 0.8.
   An absence of all of a producer's series needs no matching either.
3. **A cut that trails has a shared scope of its own.** Any read before the last turn used to count every member from nothing. That was rare until queries began to cut where repairs have got to. It was not measured alone.

A refresh's first viewer still pays for each change among its hosts, and for reading the revised steps again. With the 2,000 slow hosts that went from 19,920 µs to 8,420, against 92 in calm and 149 with them dark.
With 2,000 that send a backlog it stayed as it was, at 26,080 and 28,660 µs. Those are single runs on a busy machine, and include repairs, which readers then still made.

We did not share the counts of coverage between aggregations. The whole fleet has about ten million pairs of an aggregation and a host. With a third of the hosts changing every 15 s, following them takes a third of a core, which is reckoned and not measured.
Repairing the summaries of the same pairs takes several times that.

## What still grows

- **Flapping costs each aggregation about a microsecond for each turn** among its producers since its last refresh, mostly in cache misses. That follows the changes, but when a quarter of the fleet flaps, they are as many as the absent.
- Finding the changes compares one address for each line, counting the hosts with gaps reads 24 bytes for each, and a turn copies the roll of its shard. These are nanoseconds for each absentee.
- A full certificate is as long as the outage. So is the work on a query with a group for each host, such as `sum by (instance)`.
- A cohort remembers the least `max_staleness` that it was ever asked with.
- While any producer is new enough to have replaced an absent one, pairing them takes a pass over the query's producers after each turn.
- A query that reaches back to series which the roster has forgotten, normally a day, still passes over the whole roster for their seals.
- An alerting rule on `up` goes to raw samples while any of its targets is silent: 300 ms for 40,000. `max by (depot) (vouch_producer_up)` passes over the fleet at each step: 13 to 25 ms.

## Options that lost

These were reckoned, and not built.

- **Caching a finished certificate or verdict.** Any turn empties it, and so does every new step.
- **Keeping each query up to date on its own.** Every seal moves between two refreshes, so following the changes is no cheaper than looking at everybody. The saving has to come from sharing, and from not calling a rising seal a change.
- **Counts by step.** Rules and instant panels ask for another time each time. Counts by time serve every grid.
- **Pushing turns to the cohorts.** It puts readers' work into the loop that applies the log, which is what made incidents feed on themselves.

## Wrong guesses, and what the tests found

- A gap replaces a producer's catalog, and at first that seemed to be a change of series. It would have made every scope match every flapping host again. Catalogs that differ only in their absences now have one *base*.
- The old code is kept as a naive twin in two fuzz tests, which passed at once. That proved little: seed 1809 of the simulation then found a real fault, and of eleven bugs put in on purpose, seven survived.
  The test fleet had no sender that comes early, no trickle of a backlog and no host at its limit. With those, ten are caught. The last concerns a retired producer under a join, in deciding whether an empty answer is a refusal.
- Writing down what a reading depends on showed [two old bugs](../../bugs/fixed/before-0.4/bugs.md), and the simulation a third. Answers differ from before in just those cases.
