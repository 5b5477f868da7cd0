# Cold queries and lookups

> Current. Label values without a walk over all series, and idle cores for one large query.

## The problem

Beside VictoriaMetrics and Prometheus, with 1.13 million series, the values of `instance` took us 150 ms and them 71 and 3. Our three slowest exact queries took up to 4.3 s, and used 1.1 cores of 8.

## Lookups

A profile had two costs. The raw store's catalog listed every matching series, only to read a few labels. And each roster matched the selector against every series, only to estimate the cost.

| option | verdict |
| --- | --- |
| An inverted index, as Prometheus has | Not built. It takes memory for each label of each series, and does not know their times. |
| **Stop at a producer's first match if the label is common to it, and pass over shapes that are listed already** | Chosen. It needs no memory. |
| **Keep the scopes of the last 64 selectors**, which then follow the rosters' changes | Chosen. A dashboard's variables repeat. |

These are from `tools/bench/cold` on one server with 5,000 hosts, in ms: the median of 15, and the least. The machine's 32 cores had a load of 70 to 140 from other work, and the builds were not alternated three times.

| | before | with the catalog's change | and kept scopes |
| --- | --- | --- | --- |
| values of `instance` | 34, 21 | 8.9, 6.6 | 9.8, 7.6 |
| those of one metric | 29, 23 | 23, 19 | 15, 10 |
| values of `handler` in one metric | 31, 24 | 23, 12 | 15, 7.0 |
| metric names | 24, 21 | 19, 10 | 25, 17 |
| label names | 29, 19 | 16, 8.6 | 17, 9.8 |
| 1,111 series by a regex | 16, 12 | 14, 11 | 12, 8.9 |

Names still take a pass over four bytes a series. Producers with equal lists of shapes could share that.

## Exact queries

A query of over 60 million samples could borrow no core, since [one such had once filled a server in an incident](incident.md). Smaller ones could have half of the cores at most.
Now any query may borrow the cores that the process has left idle in the last 50 ms, less one, while no other query waits. It gives each back after one shard's work.

In one run each on 8 threads, at a load of about 70, a quantile over 25 minutes went from 2.4 s to 0.93. The other six did not change beyond the noise. An instant `topk`, the join and the count by name took 1.6 to 2.4 s, and were not profiled.
No peer was run beside this.

## Less work for each series

Profiles of those three led to these. An aggregation takes each series as it is decoded, and no matrix is built. `topk` keeps only the contenders, and `quantile` only the values. A join pairs its series once, where Prometheus does so at every step. Lookups list the shards on idle cores.
Whatever might clash, or has histograms or very long labels, still goes to Prometheus's engine.

On one server with 5,000 hosts, over 15 minutes, on four shared cores, and before the join and the lookups changed: a sum took 0.28 s, `topk` 0.18 to 0.30, a quantile 0.5, the join 0.3 and the count by name 1.2. Lookups took 4 to 28 ms.
These cannot be compared with the peers' hour on eight cores.

## Runs of one exponent, and windows that slide

With 1,000 hosts and 50 minutes, a sum of rates took 0.26 to 0.29 s of processor time, and the join 0.26 to 0.40, though it reads a twelfth as much. Its `avg_over_time` added up each window afresh.
The exact path now slides sums, counts and extremes with the code that programs use.

Merges are a tenth of the whole fleet's servers. They describe each series, which took three passes, and an exact square for each sample of a long one. Neighbouring samples mostly have one sign and exponent, and such a run now adds up as integers.
These are ns a sample from `BenchmarkMerge`, alternated three times on a loaded machine. The short series have no sums, so they show the single pass by itself.

| samples | before | after |
| --- | --- | --- |
| 300 of a counter | 20, 20, 20 | 16, 15, 17 |
| 300 of a gauge | 26, 27, 25 | 19, 17, 17 |
| 5,000 of a counter | 47, 48, 48 | 19, 19, 16 |
| 5,000 of a gauge | 41, 41, 41 | 22, 20, 19 |

Raw samples also go to other servers as the raw store's chunks. Encoding them bit by bit as XOR had been 2.2 s of the 4.6 that sending took in one profile. The gain was not timed.
