# Rules leave `query`

> Current. Alerts' readings and the recorder live above the query engine, and see a request through a snapshot at its cut.

## The problem

A review of the design found that half of `query` was about rules. Of an `Answer`'s 21 exported fields, 14 served only alerts. The code of readings and of archives was
methods of `attempt`, and could read or change any of its state, such as how it waits for repairs. The serving path is about to be rebuilt, and would have inherited all that.

## The seam

A request may bring an `Assumption`, which supplies the missing samples, or a `Take`, which is called in place of evaluating. Both see the request as a `Snapshot`:
the query, the cut, what is missing, raw samples and the view of recording rules. It has nothing of waiting, of the results cache or of how views are read.

| package | what it has |
| --- | --- |
| `ruler/whatif` | readings: exchanges, kept shares, what an answer rests on, undecided results, shifts, and who has replaced whom |
| `ruler/whatif/overlay` | the patches to raw samples, which were most of `query/reading` |
| `ruler/recorder` | evaluating a recording rule's steps ahead of its readers, and for its archive |

| without tests | before | after |
| --- | --- | --- |
| lines under `internal/query` | 28,070 | 24,610 |
| lines of the package itself | 8,540 | 7,260 |
| its files that import `reading` | 14 | 3 |
| methods of `attempt`, with those of the types that it embeds | 217 | 186 |
| exported fields of `Answer` | 21 | 8 |
| lines under `query` and `ruler` together | 40,460 | 41,050 |

So the seam costs about 600 lines. `Snapshot` has 26 methods, nearly all of one line, and `Assumption` has nine.

## What stays, and why

The review hoped for 14,500 lines, with all of `recording` above `query`. We listed what the serving path asks of it, and did not build that.

- **The expansion of a recorded name** (about 1,500 lines). Any client may ask for one. Its rules decide which producers the query waits for, its windows, what is withheld, and
  whether a cached step holds. Each missing step is an attempt of its own. An interface for that would have about 25 methods and one implementation, which is `recording.View`.
  So `recording` stays a library beneath `query`, as the shards are.
- **The kinds of reading** (`query/reading`), since a rule's steps are kept for each.
- **`Watch`, with the rule's wait for repairs.** Prefetching and a server's start use watches too. The wait shares its orders and its positions with a client's, and the two will
  be replaced together. Only the shift and the interval went to `whatif.Watch`.

## Surprises

- A client's query can need a reading: a rule that reads itself is judged in the reading `Saved`. So the engine asks its `Derived` for that assumption.
- At first an expression was marked only once somebody was missing. A rule then kept 1 KB less in calm, and `FuzzRulesKeepAboutWhatIsEstimated` failed in one run of two.
  That only put the work off to the worst moment, so it is marked at once, as before.
- `query.Snapshot` was the name of remote read's cut. That is now a `Selection`.

## What it cost

The machine was shared. Run one after another, the same benchmark varied by half, and in one series of six the new code's medians were up to 50% worse, with nearly equal minima.
So old and new ran at the same time on one core, three times. That doubles the times, and gives both the same neighbours.

| median, in µs | before | after | bytes, before | after |
| --- | --- | --- | --- | --- |
| `SummaryAnswer/cached` | 27.6 | 27.4 | 3,004 | 2,780 |
| `SummaryAnswer/one_step` | 21.6 | 22.3 | 3,120 | 2,896 |
| `ADecision` | 123 | 122 | 5,571 | 5,539 |
| `Readings/Firing/service/calm` | 84 | 77 | 7,978 | 7,946 |
| `Readings/Firing/fleet/dark` | 3,553 | 3,630 | 321,583 | 321,188 |
| `Readings/Mean/service/dark` | 102 | 93 | 9,856 | 9,935 |
| `Refresh/depot` | 131 | 131 | 7,616 | 7,360 |

Each pair's ranges overlap, and none allocates more often. A rule keeps 5,705 bytes, where it kept 5,737.
