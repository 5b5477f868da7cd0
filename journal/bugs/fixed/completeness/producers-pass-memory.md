# A full server kept adding producers, and one host had the limits of 65,536

**How it showed.** With pods as producers, a server with `--memory 512MiB` went on to 1 GiB while it refused all their series. And one host's token, by using many ports, filled a server until everybody's new series were refused.

**Found by.** The outside review of 0.2.

**Cause.** A refused producer was kept for the retention like any other, at about 3 KB. `--max-label-bytes` was for each producer, and a host's token covers one for each port.

**Fix.** `--max-label-bytes` is for all the ports of a host. A shard adds up its own, and each server's ticks list the hosts that are over the limit in all the shards that it holds. Producers that have had no sample saved are counted. A shard takes 2,048 of them from one host, and while memory is full 1,024 in all. Past that, refused samples are named under one stand-in, called after the first of them, such as `pod-1024 and other producers`. A collector's producer is told that the shard is busy, so it keeps its samples and asks again.

**Test.** `TestAFullShardNamesOneStandInForMostNewProducers`, `TestAStandInWithholdsTheGroupsThatItMayFeed`, `TestTheLimitsOfAHostAreForAllItsPorts` and `TestAHostsPortsInAllShardsCountTogether` in `internal/query`.

**Cost.** It holds from format 5, whose checkpoint has those hosts, and says which producer is the stand-in. That counts as 1,024 producers in a group's coverage, however many it stands for, so most groups that it may feed are withheld.
