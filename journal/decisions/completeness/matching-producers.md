# Which producers a selector matches

> Current. Bloom filters of every label pair, laid crosswise, in place of postings of common labels.

## The problem

With thousands of shapes of query, `Selector.each` had 19% of a server's time while a quarter of the fleet was dark. We took that for selectors times absent hosts. **Most of it was not.**
In a profile of the whole fleet, 78% of it was under `Scope.match`, which finds a selector's producers and has nothing to do with absence. It took 3% of a server in calm, and 10% in the rush.

- The index knew only the labels that all of a producer's series share, and 256 bits for its metrics. `account_requests_total{account="7"}` matches a host in 400, and looked at all 40,000.
- Each new series on any host was matched against every scope, and so was each series that ended.

A look at a catalog is six or more cache misses, each waiting for the last.

## What we weighed

| option | |
| --- | --- |
| Share the result among hosts with the same array of shapes | Hardly any two have the same: each has its pods, and a sender's queues bring the series in any order |
| Exact postings for each pair, as roaring bitmaps | Not built. A pod's name is a pair, so they grow with churn, and each needs an entry in a map and a way out of it |
| Index a label when a selector first asks for it | Not built. That is a pass over a shard's series under its lock, and clients choose the labels |
| **A Bloom filter for each producer, with one word for the same bit of 64 producers** | Chosen. It takes 512 bytes for a producer, or 20 MB for the fleet, and nothing for a selector |

Common pairs have bits of their own, so that `instance="a"` stays sharp for a producer whose other bits are all set. One with many thousands of pairs is a candidate for most selectors, as it was before.
A producer with unlisted series is one for all that its common labels allow.

**A first version kept each selector's hashes.** A query that reads a chain of rules has hundreds of selectors, and three tests of the rules' memory failed. They are now made for each search.

## Measured

| | before | after |
| --- | --- | --- |
| `BenchmarkABadDay`: a new selector's first read of eight shards, ms | 6.6; 7.6; 8.2 | 1.8; 1.8; 1.9 |
| and what eight mirrors take for a publication, ms, with the fleet's first scrape in it | 4.5; 5.7; 6.1 | **5.9; 7.3; 7.4** |
| the whole fleet on `storm.py`'s day: matching, of the servers' time in calm | 2.4% | 0.9% |
| in the dark | 3.4% | 0.9% |
| in the rush | 10.8% | 1.7% |

The whole fleet was run once each, and the second run had other changes too. The cost is a hash of each label of each new series, once on each server.

**What is left.** A regular expression that lists no values, such as `service=~"auth.*"`, rules nobody out. A selector that matches the whole fleet still looks at every catalog once.

**Test.** `TestAScopeHasTheProducersThatALookAtEachFinds`.
