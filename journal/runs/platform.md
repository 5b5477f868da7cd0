# Five times the series, and pods that come and go

> Five times the series, giant producers, and pods that come and go.

## The problem

`platform.yaml` has 46 million series in 80,000 producers. A few have 60,000 series, and 22,000 producers are replaced each hour. It had been run only at a fortieth.
At an eighth, six servers had not loaded the plan and the rules after five minutes, on a machine with a load of 120 to 220. They then took 3.9 KB a series, with no dashboard open.

## The roofline

| bytes a series, on one server | needed | we had |
| --- | --- | --- |
| a number for its labels, and its lifetime; on every server | 4 | 36 |
| the labels that nobody shares, which 23% of series have; on every server | 2, as a template and a pod's name | 42 |
| its place in the raw store, with those labels again | 4 | 66 |
| what its lane knows, its lists and its hash table | 5 | 25 in calm, 75 when behind |
| two minutes of samples | 16 | 25 to 65 |

With three replicas and three mirrors that is about 110 bytes, where we had 800 to 1,100. The rest is summaries, plans, buffers and room for garbage, and resident memory is 1.5 to 1.7 times the live heap.
The aim is 5.5 KB, so **we had guessed wrong that memory was what kept the platform from running.** It was work that grows with the product of two large numbers.

## Products of two large numbers

These are shares of the servers' CPU in that run. Each was changed by itself, but they were run only together.

| what | share | the product | now |
| --- | --- | --- | --- |
| matching views, and scopes, with producers | 30%, 12% | rules and a giant's series | A list keeps a byte for each series and each label that is asked for, and searches those. |
| pairing pods with successors | 8% | kinds and kinds | Kinds are found by their rarest label. |
| relaying turns | 6% | rounds and all targets | Targets are filed by the millisecond of their scrapes. |
| owners' growth | 4% | rounds and all owners | Only those that changed are looked at. |

Posting lists would take four bytes for each series and label, and a map of values. A byte's hash lets one series in 256 through to the real test, can be appended to, and 60,000 are searched in microseconds.
The roster had kept the first and last place of each metric, which is nearly the whole list once 32 queues have mixed a scrape.

## Bytes that bought nothing

These are of one server of the whole `fleet.yaml`, whose live heap was 4,200 MB.

| change | MB before | after |
| --- | --- | --- |
| An undo of absences alone takes 40 bytes, and not 200 | 195, after a backlog | 40, calculated |
| A producer's share of an owner refers to the owner | 91 | 14, calculated |
| A set frees its hash table after a minute without a lookup | 81 | 0 in calm |
| The scratch memory of the largest batch is freed each minute | 50 to 75, on the platform | 0 |

Labels were 1.9 of the 3.1 s for which checkpoints paused the logs in some profiles. They never change, so they are now encoded beside the log.

With these, and the senders' cut pieces going as parts of known lists, an eighth ran on 13 quiet cores with a worst minute of 20 ms, pages in 2.9 s, 3.0 cores and 2.8 KB a series.

A quarter, on a quiet machine of 32 cores, then had 38 ms, pages in 3.6 s, 6.7 cores and 3.0 KB. Before, it had 39 ms, 31 s, 11.8 cores and 2.6 KB. The pages were mended by mirrors that report at once, and not by anything here.
On 13 cores of a machine whose load rose to 246, a quarter did not hold: 1.7 s, and four of 500 pages had not come in time. [The whole](both-targets.md) does not run yet.

The raw store's copy of the pods' labels was then 11% of a heap. It now spells each label once, and a shape is a few numbers. In `BenchmarkKubelets` a series went from 160 bytes and an object to 56 and none.
Adding one took 990 ns before and 1,070 after. Selecting in a large producer took 664, 352 and 316 µs, and then 331, 431 and 220, alternately on a busy machine.

Not built: the same for the roster, where such labels are 16% of a heap, and the references to them 5%. Some forty places read a shape as labels that they need not build.

## Churn

An ended series stayed for a day, in the roster, every mirror, the raw store's catalog, and each view and scope that selected it. Its pod was also looked at in every step.

| option | verdict |
| --- | --- |
| Pack retired producers, and lose nothing | It still grows for a day, and most of the bytes are the pods' series in kubelets, which stay. |
| Forget after 15 minutes, as under pressure | Every dashboard's range would have forgotten series, and a late `up` can take back a stale marker for two hours. |
| Forget only once ended series are a share of the shard | One more state for replicas to agree on, and harder to tell a user. |
| **Forget after two hours what has never lacked a sample** | Chosen. No certificate names such a series, and coverage can [look it up](../decisions/completeness/lifetimes.md). |

We expected those lookups to leave every verdict as it was. Two things did not:

- A pod that had signed off no longer used up its successor, which then excused a pod that had died. So a retired pod keeps its `up`, and enough series to keep its common labels, and is still paired.
- With `min_coverage=1` nothing was looked up, since no further producer can make a group whole. But a successor can.

We had thought only of readers. A check found that a sample may still come for a forgotten time: [a second sender's counted twice](../bugs/fixed/completeness/a-backlog-of-forgotten-series-counted-twice.md), and [a resent one revived its series](../bugs/fixed/completeness/an-old-sample-revives-a-forgotten-series.md).

A query that reached a forgotten sample also waited for every live producer that had forgotten any, and took a pass over the roster to find them. That was needed while summaries held a producer only up to its seal. It is gone.

What does change: `required` no longer counts a live producer whose only selected series are forgotten, and a graph of over two hours can now meet the bound of the lookups, which withholds more and says so.

`BenchmarkTurnover` replaces every pod each hour, which is 14 times the platform's rate. These are bytes of live heap for each live series, the most in each hour:

| hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 882 | 1,206 | 1,478 | 1,781 | 2,069 | 2,323 | 2,575 | 2,812 |
| after | 829 | 1,145 | 1,303 | 1,374 | 1,420 | 1,443 | 1,499 | 1,522 |

**What still grows is producers.** One that has gone takes about 4 KB on a replica and 1 KB in a mirror until the retention has passed. By calculation that is 0.8 GB a day on each of the whole platform's 15 servers.
Its index cannot be given to another sooner, since backfills, masks and lookups all find old samples by their producer. An index could inherit its former producers' series. But a name that comes back would then have
to move from one index to another between two tasks, or count twice. That is the next thing to design.
