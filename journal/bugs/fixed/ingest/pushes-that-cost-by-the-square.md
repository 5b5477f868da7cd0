# Many replicas, resources or attributes in one push cost by their square

**How it showed.** A new fuzzer stretches one dimension of a valid push at a time. A push from 16,000 values of the replica label kept a shard for seven seconds, one with as many OTLP resources of a producer for longer, and a point with as many attributes kept a gateway's decoder for a second.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Each replica and each resource became a batch, and each batch is a pass over its producer's series or held samples. Those were bounded in number, and not in the buckets of their histograms. Prometheus's translator takes time by the square of a point's attributes.

**Fix.** A shard refuses a replica while 16 others have samples held, and names it as `limited`. A million held buckets make a replica take over, as too many samples do. A gateway keeps 64 of a producer's resources apart, as a shard does, and the rest share a batch. It refuses a point or a resource with more than 512 attributes. Each shard remembers the usual rates of at most 50,000 hosts.

**Test.** `FuzzValidPushesCostInProportion` in `internal/collector/receive`, `TestWhatIsHeldForReplicasIsBounded` in `internal/query`, and `TestMadeUpHostsDoNotFillAShardsMeter` in `internal/storage/store`.

**Cost.** The bounds on replicas hold from format 5. A series that a producer's 65th resource leaves out is named until it ends, as one of remote write is.
