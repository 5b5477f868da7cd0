# A query orders the repair of its own views

> Replaced by [mending](mending.md). Under a backlog, a query has only its own views repaired.

## The problem

While a region's backlog drained, nearly every dashboard got a 429, though no round of repairs seemed to take over 1.5 s. A trace showed two causes.

1. While cores were short, a round [rested](slabs.md#standing-back) for three times as long as it had run, and up to 15 s. Queries gave up after 2.
2. Without the rests it would not have been enough. Each of a sender's 16 queues has a piece of every host, so all 1,800 late hosts had changed again by the end of any round.
   By our estimate a round then cost 4 s of processor time over the cluster, and a query waits for one and a half.

## What we weighed

| option | why not |
| --- | --- |
| Cut before the late samples, and name their producers | An absent producer's `through` is its newest saved sample, and the answer must have all up to there |
| End the answer before the revised steps | That is done, but only the last 45 s are within `max_staleness` |
| Acknowledge a late sample after its repair | A queue has one push of 0.94 s in flight, so the backlog would never drain |
| The reader patches its own answer | That was the [first collapse](one-writer.md): no reading of samples is shared |
| **The writer repairs the views that queries are waiting for** | Chosen. A view is read every 15 s, and was repaired many times in between |

A query leaves its repairs to the rounds for 10 ms, which is enough in calm, and a rule for 1 s. It then orders them, and cuts where they were done. A round rests four times as long as it ran, up to 4 s.
No answer depends on any of this, since each read still checks its steps against the change log. Queries on recording rules order nothing, and so wait longer under a backlog than rounds alone would make them.

## Making an order cheap

| change | what it gained |
| --- | --- |
| A mask keeps a backlog's pieces by column, and builds no labels | Hiding fell from 29% of a repair to 12% |
| One job repairs steps of many positions. Views that are repaired when they are read all hold at different ones | A quarter of the jobs, and half of the producers' evaluations. **We expected 1.7 times the speed, and saw no clear gain:** the old values are still evaluated for each position |
| A server's repairs may each have a core, since a query waits for the slowest shard | Not timed by itself |

The first version of the second took all changes since the earliest position. Every producer's punctual scrapes are among those, so it evaluated them all. A test that counts evaluations found that.

An order still takes 250 to 400 µs for a late host: a quarter reading, and over a third evaluating. Not built: keeping the late producers' share of a view, which would end the old pass, and a standby writer with warm programs. A takeover's first step takes 10 to 20 s when cores are short, which is what delays pages.

## Every run

    ONE_URL=1 tools/bench/run bad-day.yaml vouch=BIN,6,--shards=12 -- --scale 0.25 --senders 1000 --ruler --brief 0.98 --history 8m --duration 200s

The servers, the gateway and the judge shared ten virtual cores, of which calm took 2.3 to 3.5 and the judge 1.1. Other work filled the machine's other 22, which slowed ours by up to a half, and compilers sometimes ran on ours.
All builds had some tracing. Durations were 190 to 280 s. No run lost a sample, or had a false page.

| build | open dashboards that failed or took 1 s, in the worst minute | recovered after | pages, p99 |
| --- | --- | --- | --- |
| `6404b27c` | 100% | 108 s | 60 s |
| orders, and [one queue](../queries/one-queue.md) | 42%, and [two wrong answers](../../bugs/fixed/completeness/withheld-behind-a-backlog.md) | not in 78 s | 60 s |
| cheaper masks, and steps that do not starve | 37% | 33 s | 45 s |
| `2c91ead0`: one job for many positions | 39% | 45 s | 45 s |
| rules order too, at a load of 220 | 89% | not in 58 s | 62 s |
| `1c79cbd3`, which also has cheaper coverage | **21%** | 30 s | 34 s |
| `dc62866c`, and waiting 6 s for an order even in a crowd, which we did not keep | 74% | not in 48 s | 48 s |
| `080234ac` or near it, on three servers | 17% | 16 s | 25 s |
| `e74714d9` or near it, **at `--scale 0.125`** | **none:** a p99 of 110 ms, and 746 for all | 6 s | 5.5 s |

So the bad day passes with about four times the cores of calm, and not with three. At a quarter the ten cores are full throughout the drain, and orders get two of them.
Runs of nearly the same build differ by a factor of four there, so the table ranks none but the first.

A quiet machine of 32 cores had one run of each of these, without tracing.

| | build | open dashboards; all | recovered after | pages, p99 |
| --- | --- | --- | --- | --- |
| a quarter, six servers | near `e74714d9` | 271 ms; **5.9 s** | 8 s | **16.2 s** |
| the whole fleet, three servers | `6404b27c` | **75% of all failed** | 178 s | 180 s |
| | near `9de84095` | **87% of all failed** | **never** | 215 s |

At a quarter, calm took 4.3 cores there, the rush up to 16, and the drain 23. So the rush was slow with half of the machine idle, perhaps for the exact budget's few slots. The whole fleet's run is from before [turns gave way to their own process](../queries/one-queue.md#wrong-guesses).

| workload, at a quarter | build | result |
| --- | --- | --- |
| `blackout.yaml` | `6404b27c` | Not recovered in 90 s, and 118 of 250 pages were not seen in time |
| | orders and one queue | Not recovered in 90 s. Acks took 830 ms with cores idle |
| | and the changes to ingest that ended that | Recovered in 56 s, with no page lost |
| `backlog.yaml` | `6404b27c` | Not drained in 160 s, and every dashboard failed |
| | near `3cdd1892`, on 13 shared cores | Drained at 2.7 times the live rate, but **nine dashboards in ten were refused**. An order there has sixty steps |
| `outage.yaml`, at an eighth on three cores, of which calm took 57% | `1c79cbd3` | **Not recovered in 140 s,** by when two thirds of the backlog had drained. Rules and steps took more than applying did. No page was lost |
| `zone.yaml`, at an eighth with `--zones=3` on six cores | `1c79cbd3` | No dashboard failed, the worst minute had 250 ms, and pages came within 3.8 s |
