# A series in tens of bytes, and one flag that bounds a server

> Current. A series in tens of bytes, and one flag that bounds a server.

Three servers and a gateway took 6.3 GiB for 1.1 million series, and only the machine bounded them. Hosts of one kind now share their
labels, garbage gets a quarter of the heap and not four fifths, and every budget follows from `--memory`. The same run takes 3.1 to 3.2 GiB.

All figures are from `fleet.yaml` at one eighth, once each but for the last choice, unless they say otherwise. The machine's load was 70 to 220 on 32 cores, so
**no latency here means anything**, and cores are high by an unknown amount. The first release's run had a quiet machine.

## Where it went

| one server's live heap, MB | first release | now |
| --- | --- | --- |
| the roster's labels, and the table that finds them | 144 + about 55 | 36 |
| the roster's state of each series; its catalogs | about 60; 19 | 59; 25 |
| producers' histories for cuts | 19 | under 9 |
| the raw store's catalog; its head | 48; 86 | 35; 65 to 90 |
| summaries; cached results | 176; 44 | 167; 48 |
| the log | 83 | under 8 |
| in all | 990 | 660 |

**Labels** went from about 175 bytes a series to 32. Package `shape` keeps a producer's common labels once, and shares the rest among hosts, as mirrors and the raw store
already did. Whole labels are now made only to bind a view, to name an absence, and when the raw store does not know a reference. A checkpoint spells
each shape once. With its state and its place in the raw store, a series still takes about 150 bytes and its samples in the head, so the aim of tens is met only for labels.

- Go's `unique` would share shapes without a table of ours, but by our reading costs more than it saves for each label set that nobody shares, such as a pod's. A pool of two generations costs nothing for those.
- Most series of a host have the same times and status. Keeping those once would save 50 MB more and shorten each review, but every rule of absence would have to split and join such groups. Not built.
- The head is eight bytes a sample for about a minute. Spilling sooner makes more segments for each step to read. Not tried.

**A history** had 56 bytes for each batch of the last 15 minutes, and now has the differences, in about ten. It was dropped only when its producer sent again, so one that
had left kept it for good, with its old catalogs.

## Room for garbage

| room, as a share of the live heap | peak, MiB | cores | collection, of a server's CPU |
| --- | --- | --- | --- |
| 20 s of garbage, up to 40% | 3,596 | 1.83 | 10% |
| 4 s of garbage, from 20% to 80% (`1a68a14`) | 3,539 | 1.91 | 21% |
| **4 s of garbage, from 25% to 30%** | **3,156; 3,230** | 1.91; 1.81 | 15% |

We expected most from the second, which is small when all is quiet and large in a rush. But the backfill is such a rush, and what it allocates to last is scattered over the larger heap:
afterwards, 723 MB of objects held 943 MB of pages. The last two rows also have less scratch memory for a step's work, 8 MB for 56, and a panel's first answer no longer grows its text an eighth at a time.

This gives up part of [what bursts won](../queries/bursts.md): a step's garbage no longer fits until the lull. **Its cost in the p99, and with collectors at full size, is not measured.** `GOGC` overrides it.

### More room, tried again

A later profile had collection at 17 to 28% of the servers. So we gave the three servers of one cluster a rule each, which compares them under the same load at the same moment.
They played an eighth of the fleet, with about 750 MB live on each, on a machine at a load of 100. A profile of 20 s has only one to three collections, so the shares are rough.

| a collection starts | collections in a minute | of a server's CPU | highest RSS, MB |
| --- | --- | --- | --- |
| **at a quarter of the live heap** | 10 | 7.0% | 1,302 |
| once keeping the garbage has cost as much as collecting it, if a core is worth 2 GiB | 6 | 5.5% | 1,455 |
| likewise, if it is worth 8 GiB | 3 | 2.9% | 1,778 |

We had expected a fifth of the CPU to gain, but by then collection was a fourteenth. A core cost 5 GiB in the second row and 9 in the third, and the whole fleet is to have 11 cores and 18 GiB. So the quarter stays.
The rule of the other rows is in the history, in the commit "memory: collect garbage once keeping it has cost as much as collecting it". It also took a busy machine's delays for the cost of collecting, and so gave more room than its price says.

## The bound

What readers cause gets fixed shares. Series cannot, as a shard's replicas must agree on what they refuse, whatever each has in memory. So a server's ticks carry its
*pressure*, and the roster acts on the worst that it has seen in the log in the last five seconds. A limit on the number of series would be simpler, but a series takes from 150 bytes to 32 KiB.

- At first the pressure went by the least live heap of the last 15 s, so that a checkpoint could not cost a sample. A flood of large labels then took a server of 512 MiB to 627. A steep rise now counts at once, and the peak was 460.
- The shares were of the whole, though the program's own pages are not in Go's limit. A full server of 512 MiB peaked at 541. They are now of what is left, and the flood's peak was 432.
- **Forgetting ended series early at first made things worse.** With 15,000 new series a minute and 768 MiB, the heap rose by 10 MB a minute until it was tight, then by 50, and the process reached 875 MiB.
  Each producer forgot a few series every minute, and each time its whole old catalog was kept for cuts, and the labels that the pool had dropped were copied. It now forgets a quarter at a time, and keeps its shapes.

## Churn, in short runs

At first there was no long run. In its place, a build whose cuts live for 2 minutes and not 15 played 1,200 hosts for 12 minutes, with two producers coming and going each second.

| | new series a minute | `--memory` | the highest RSS | new series were refused from |
| --- | --- | --- | --- | --- |
| no queries | 73,000 | 600 MiB | 540 | the 6th minute |
| all dashboards and rules | 37,000 | 640 MiB | **672** | the 8th minute |

Series did leave the roster and the raw store, but that frees memory only once the old catalogs have gone, and tables keep the names of forgotten series for as long as a dashboard
reaches back. So both runs became full, and stayed near that until the end. Go's limit is soft: with queries, one server passed its flag by 5% for a moment.

**One of the 200 answers that were checked in the second run was wrong, and that is not explained.** A step at which 42 of 218 hosts were missing was not withheld, though all were named.
Their pods' new series had been refused, and the judge then sends nothing else until that push is taken. From reading, the old series had ended and the new ones were never known, so
after the refusal's own span nothing counted against the group. Forgetting after 2 minutes may also be to blame.

## Churn, in longer runs

Memory stays nearly level while the series fit, but **a server that is full does not keep its bound under heavy churn.** These runs played `fleet.yaml` at `--scale 0.05`, which is 450,000 series, with pods replaced every 4 or 16 minutes.
That makes about 6,000 new series a minute. Three servers, a gateway and the judge shared four cores. Each row is one run.

| build | `--memory`, MiB | minutes | the highest RSS, MiB | what happened |
| --- | --- | --- | --- | --- |
| `bfccb0c` | 1,024 | 85 | **1,756** | It refused new series from the 52nd minute, and then fell behind. Every query's scope held its own copy of an earlier catalog. They now share it. |
| `aced8d0` | 1,400 | 104 | 1,341 | It refused no series, and was [nearly level](../../runs/figures-before-0.4.md#two-hours-with-churn) from the 25th minute. |
| `fb0d2c6` | 1,024 | a few | **1,376** | It fell behind as the dashboards opened. Their reads' scratch memory was outside every budget, and is now charged. |
| `9253a43` | 1,024 | 36 | **1,576** | It stayed under 890 MiB until it was full, in the 15th minute. Then it grew for 15 minutes more, fell behind, and had not recovered when we stopped it. |

The first run had 15 minutes of history, and the others an hour, which is why they filled sooner.

**Refusing a series is not free.** A certificate must say whose samples were refused, so a producer's catalog describes the series that it was not allowed to add. Each version of the catalog builds that description anew,
and every version is kept for the 15 minutes that a cut lives. Eight minutes after the server was full, those descriptions took 115 MB of the 326 by which its heap had grown. Forgetting series early, which also copies catalogs, took the place of what it had freed.
Once the live heap was near Go's limit, collecting garbage took over half of the server's time. **This is not fixed.** Sharing one description among the versions of a catalog is the first thing to try.

**Readers could make a server refuse series.** The pressure went by the whole live heap, so a flood of queries or of learned views counted as if it were series. It now leaves out what requests hold, and counts summaries and cached results for at most a third.
