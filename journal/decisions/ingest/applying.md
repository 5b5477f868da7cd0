# What a server spends on a sample and on a series

> Current. What a server spends on a sample and on a series, in calm, behind and under churn.

## The problem

With [pieces gathered](pieces.md), applying still took 610 ns a sample on each replica, and 1,300 for the whole fleet. The roster and the head took 2.8 GB of a server's heap.
The whole fleet starts a minute or two behind after its history is loaded, and it never caught up.

The roofline is 26 ns, with whole scrapes, one layout and no evidence. A scrape of 225 series in 16 pieces must touch about 15 cache lines for each piece and 150 for the scrape. Overlapped, that is some 20 ns a sample more.

Unless it says otherwise, each figure is from one run on a machine with a load of 20 to 160 on 32 cores. They are CPU times, which such a load can double. Bytes and counts are exact.
`BenchmarkFleet` plays encoded records of 1,000 to 4,000 hosts. "Real" is the profile of three servers at a quarter of `fleet.yaml`, with `--senders 1000` and no queries.

## A steady scrape

| build | real, ns a sample and replica | load | all processes: cores, MiB |
| --- | --- | --- | --- |
| before | 745 | 19 | 2.07, 6,112 |
| lockstep, blocks, rows, the sweep, and plain loads ahead | 535 | 50 | 1.75, 4,103 |
| prefetch instructions, and no read of a counter that has only risen | 400 | 47 | 1.51, 4,201 |

Run alternately, the benchmark took 400, 410 and 400 ns in pieces before, and 217, 216 and 220 after. Whole scrapes went from 172 to 99. **The aim was 150 in the real run, and that is missed.**
The benchmark is twice as quick as a server, probably because it stays on one core with its code in the cache. The changes within a row were timed only together. The profiles show these shares:

| change | what it took away |
| --- | --- |
| A calm lane keeps one series for all that are in lockstep | four passes over 11 KB for each scrape, and 55 bytes a series |
| `alike.Block` for columns and the raw catalog's spans | 60 bytes a series. It has two values, since `up` goes the long way, and a piece leaves the rest at the scrape before |
| Rows of up to 64 floats to the store | five calls and 32 bytes for each sample, a tenth of applying |
| A row in the head is its differences from an earlier one | garbage fell from 21 to 13 bytes a sample. It costs about 20 ns |
| The sweep skips a producer until a timer can have run out | 14 ns a sample |
| Hosts with the same series in the same order share their tables | about 55 bytes a series. **A host that a Prometheus with many queues brings has an order of its own, and gains nothing** |

After a checkpoint a series takes 70 bytes where it took 249, or 173 where it took 309 if it first came in pieces.

| option | why not |
| --- | --- |
| Groups of series in every rule of a lane | 164 places change a series through its address. Copying them out at the first such change keeps every rule as it is, and lets a twin without shortcuts check the result. |
| A wire format for pieces | Decoding is 45 ns a sample, and its header a third of that. |
| Plain loads to warm the cache | The processor stops at each. Comparing a producer's name alone took 260 ns a piece. |
| Recycling the head's memory | Readers use it without a lock. Differences gave as much. |

What is left is spread thinly: 60 ns to find producers and lists, 60 to decode, 40 for the two pieces that each request cuts into new lists, 40 for the head, and 25 to publish.

The simulation's producers are too small for a lockstep. So it, the worlds and the query tests were once run with a lockstep forced after every batch, and with the sweep checking what it skips.
They passed, after the second had shown that a collector's new lane did not wake its producer.

## Being behind

A backlog went the long way, sample by sample, and so did a lane for ever once its schedule had been in doubt. Both now take the short way, also with several scrapes in a batch. Pushed history went from 220 to 67 ns a sample.

That was not the collapse. The benchmark's queues were all equally late, and real ones are not. Each adding up then finds an absence for each queue, and makes a catalog that every reader must hear of and every replica keep for 15 minutes.
That happened at each scrape, and took two thirds of applying and 1.9 GB in five minutes.

| change | queues up to 30 s apart: ns a sample | garbage, bytes a sample |
| --- | --- | --- |
| before | 2,744 | 516 |
| A producer that only drains is added up twice a minute. Its excuse, grade and members take no pass | 1,099 | 170 |
| Counting a scrape's series builds no labels, and is done once for each queue | 879 | 60 |

Meanwhile the old verdict names too much, and never too little. It ends 5 s after the last piece, or 2 s after any that is on time. Pairs are still added up as often as before.

With these and changes to the gateway and the summaries, the whole fleet ran to its end for the first time, at a load of 60 to 100. Its history took 193 s to load, and it was level within two minutes of that.
It then took 10.8 cores and 21.4 GiB. Applying was 310 to 380 ns a sample and 19% of the servers. Merging the loaded history was another 10%, a third of that for the aggregates of long windows.

## Churn

A pod that has gone keeps its series for a day, unless memory is short. That took 223 bytes a series, most of it the same stale marker in a map, and a verdict on each every minute.
The marker is now kept once, the lane is in lockstep, and after 20 minutes the pod is tidied once an hour. That leaves about 70 bytes.
So memory still grows for a day under churn. In `BenchmarkChurn`, where every pod is replaced twice an hour, it grows by 146 bytes an hour for each live series, where it grew by 446.
Series that end within a producer that lives on gain only the shared marker, and every ended series is still in each checkpoint.

## Pairs

A calm pair went from 667 to 520 ns a sample, and from 785 to 615 bytes a series. Its splice has state for each column, and decides column by column, with a read for each.
A stalled pair is as dear as it was, at 10 to 19 µs a sample. A lockstep of a splice's columns is the next thing to try.
