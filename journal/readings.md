# Readings that cost what has changed

Each query looked at every producer that it could match, and copied, sorted and grouped every absent one, which took two thirds of a server when a region went dark.
Now the roster makes one shared line for a producer when it falls silent, queries with the same producers share one reading that follows those changes, and coverage is kept as counts by group and time.
With 10,000 of 40,000 hosts dark, a panel about the whole fleet takes @DARK@ µs instead of 20,490, which is what it takes with nobody absent.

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

`BenchmarkAbsent` in `internal/query` refreshes four panels about the whole fleet every 5 s, through the engine and its results cache, with 8 shards. The figures are the median µs for one panel, at `c97ba07` and after.
*First* is the first viewer of a refresh, who also pays for the new step and for what has changed. *Again* is every other viewer. The machine was shared and busy, so differences under a factor of two mean little.

@TABLE@

*Dark* hosts stay silent. Those with *gaps* lost half a minute and are back. Of *flapping* ones, about half are new at every refresh, and each returns with a revision.

| | before | after |
| --- | --- | --- |
| 50,130 prepared expressions on 40,000 hosts | 434 MiB | @MEM@ MiB, most of it syntax trees |
| one step of an alerting rule on the whole fleet, with 5,000 dead (`BenchmarkRoster`) | 7.8 ms with shared readings alone | @RULE@ |
| roster, coverage and naming, in a server's profile of the judge's `incident.yaml` at 0.06 with `--brief 0.9` | not run at this scale | 1.3% |

## What still grows

- **Flapping costs each aggregation about a microsecond for each turn** among its producers since its last refresh, mostly in cache misses. That follows the changes, but when a quarter of the fleet flaps, they are as many as the absent.
- Finding the changes compares one address for each line, counting the hosts with gaps reads 24 bytes for each, and a turn copies the roll of its shard. These are nanoseconds for each absentee.
- A full certificate is as long as the outage. So is the work on a query with a group for each host, such as `sum by (instance)`.
- Senders that are later than the request will wait are judged one by one, as before. A cohort remembers the least `max_staleness` that it was ever asked with.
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
- Writing down what a reading depends on showed [two old bugs](bugs.md), and the simulation a third. Answers differ from before in just those cases.
