# Finding series in the raw store

> Current. A selection looks only at the producers that have each label that it asks for.

## The problem

In the rush of `storm.py`'s day at full size, `Catalog.match` took 11% of the servers' time, and half of that was waiting for memory.
The only index was of equal matchers on common labels. So `instance=~"a|b|c"`, or `account="7"` where a series has the account and its host does not, looked at all 2,500 producers of each shard.

## What was chosen

Each label of a shape lists the producers that have had it. A matcher that allows a list of values, without the empty one, gives a bitmap of producers from those lists and from the index of common labels. The bitmaps are intersected.
Nothing of it is saved. Other patterns and negations narrow nothing, as before.

`BenchmarkSelectFewOfManyHosts` has 2,500 hosts of 220 series. Old and new ran alternately, three times, on a busy machine.

| the matcher beside a metric's name | old, µs | new, µs |
| --- | --- | --- |
| three hosts | 262 to 284 | 32 to 37 |
| two services of 100 | 293 to 364 | 79 to 85 |
| one service | 44 to 55 | 48 to 53 |
| one account of 400, which only series have | 1,469 to 1,610 | 101 to 108 |
| a label that every host has | 1,467 to 2,184 | 1,554 to 1,840 |

It costs four bytes for each different label of a host, and 24 for each of a shard. `BenchmarkKubelets` went from 56.2 to 56.7 bytes a series, and adding its series from 223 to 251 ms to between 251 and 264.
What is left of the first row is clearing a verdict for each of the shard's shapes.

Lists that are made when a selector first needs them were not built: making one costs as much as the search that it saves, and a rush asks for most labels once.
