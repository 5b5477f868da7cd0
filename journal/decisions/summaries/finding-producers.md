# Finding a view's producers

> Current. Why a plan of 54,000 views took over 14 minutes with a collector on each host, and an index that does not depend on luck.

## The problem

With 40,000 real collectors, the plan of 400 shapes was not built in 14 minutes. Benchmarks built it in seconds.

A collector opens its stream before it sends a series. Under any plan, the index then looked at it, and made it an empty list with no common labels.
`seriesList.keepNumbers` joined every later list to that one, so the producer never got common labels. The index knew producers only by those.
So every view was tried with every host, at 1 µs a time, on all three replicas, and no two hosts shared their shapes.
The benchmarks declared the plan after the samples, and so never met it.

## Options

`BenchmarkBuildShard` in `tools/scale` plays one of 16 shards: 2,473 hosts and 54,229 views. Each figure is one run on a busy machine, in core-seconds.

| option | finding | filling | |
| --- | --- | --- | --- |
| as it was | 142 | 35 | |
| a list with more common labels begins a lineage | 1.1 | 19 | One series without `depot` on each host brings the 142 s back, and so does any view on a label that differs within a host, such as `namespace`. |
| a Bloom filter of each producer's labels | | | Not built. It is cheap, but still tries every view with every host. |
| **that condition, and postings of every value that a producer's series have** | see below | | |

The first two rows are the designer's, on another machine's load. With the third option, finding took 3.0 s and filling 28 s, while the same cores ran other tests.
Exactly one producer was tried for each that fed a view, so what is left of finding is not the index.

- A label's postings are made when a selector first asks for it. Hosts of one kind share their array of shapes, which is read once.
- A producer with over 256 values of a label, such as kube-state-metrics with `pod`, is tried with every selector on that label. Its own list has an index.
- A regular expression that lists no values, such as `instance=~"host-7:.*"`, is tried on the label's values, unless it may be slow.

`vouch_shard_producers_tried_total` and `vouch_shard_producers_matched_total` count both, and `tools/scale` fails above ten to one. A small run shows that ratio as well as a large one.

## What is left

A selector goes by its one best matcher, so `{depot="d7", service="api"}` is tried with all of the depot's hosts, or all of the service's.
A new series finds its views through `plan.Sieve`, which files a view with only such a regular expression under its metric alone.

## Filling by sets of producers

History went by metric, so a host was bound and read anew in each of 73 jobs. Views are now sorted by how many feeders they have, the first and the last, which puts those of one depot or service together. Rules still go first.
The prototype kept a hash of the feeders in each view. That would be stale for a plan that is declared before its samples, and the three numbers cost nothing to look up.

| one run each, on cores that also ran tests | jobs that a host is in | filling, core-seconds | garbage, MiB |
| --- | --- | --- | --- |
| by metric | 72.6 | 28.0 | 3,498 |
| by feeders | 10.9 | 16.3 | 1,338 |

The designer's runs had 18.8 and 11.9 s, and with an hour of samples 45 and 34. On `fleet.yaml`, with its few shapes, they showed no clear gain.
