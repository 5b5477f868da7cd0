# A producer's name could have any length, and a port any number of leading zeros

**How it showed.** A few hundred names of a megabyte or two filled a server for the whole retention, even if every sample was refused. One such name, from a host that said that its clock was wrong, made all servers report each other as unreachable.

**Found by.** The outside review of 0.2.

**Cause.** A producer was added before any limit was looked at. A host's token covered its ports however they were spelled. The names of hosts with wrong clocks went whole into the directory, of which peers read 1 MiB.

**Fix.** A name of more than 16 KiB, which no series could carry, is refused before the log and again by the shard. A port must be spelled plainly. The directory has the first 256 bytes of a name. A producer with a longer name that format 4 let in is given a short one.

**Test.** `TestAProducersNameIsBounded` in `internal/query`, `TestAProducersNameIsBoundedBeforeTheLog` in `internal/storage/store`, `TestHostsWithWrongClocksAreReportedUnderShortNames` in `internal/server/api`, and `TestAHostWritesItsOwnPortsAndNothingElse` in `internal/wire/access`.
