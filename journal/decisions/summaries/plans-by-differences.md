# A plan changes by differences

> Current. A change of the plan that costs what it changes.

## The problem

A plan never changes, so that any goroutine may keep one. Each new one was therefore built whole: every query sorted, looked up, and put in five maps.
One more query in 50,000 took 83 to 105 ms and 18 MB on every server, and in a large cluster some query is learned every second.

## Options

| option | why not |
| --- | --- |
| One plan that changes under a lock | A certificate names one version, and a query reads the plan many times. |
| A base plan with a chain of small ones over it | Each look-up would go through the chain, and the whole cost would come back whenever that is folded. |
| A persistent trie from a library | It has several objects for each key, which the garbage collector would walk for good. Not measured. |
| **Each map in 4,096 parts, of which a change copies those that it touches** | |

The control stream now notes which queries each record has touched. An entry's history is the most that any query needs, which cannot be undone from the result.
So each part keeps what its queries have claimed, with counts.

## What it gained

| `BenchmarkBuild`, 50,000 queries | before | now |
| --- | --- | --- |
| one more | 83 ms, 18 MB, 50,809 allocations | 1.0 ms, 1.6 MB, 409 |
| all of them, from nothing | 895 MB | 921 MB |

Each is one run on a busy machine. What is left is one copy of the sorted list of entries, which many readers index. A first plan is all parsing, and is no faster.
A set that is sent again, as the rules' is at each change of one rule, is no longer parsed again to check it.

The old ranking counted idle and dropped keys as owners. So a query that had once been learned, and was later declared, ranked as learned. It now ranks as declared.

## What still follows the whole plan

- Each shard compares two lists of entries, pointer by pointer.
- The index for collectors is built again for each version that a collector asks for, and every collector fetches its part again. So learned queries still wait, and join the plan together.
- A set was one record, so changing one rule wrote all of them. [That has ended](../alerts/loading-rules.md).
