# Hosts that we had turned away paged as dead

**How it showed.** In a review of [the bound on one sender](../ingest/one-sender-pauses-absence.md). A host that alone was refused for 40 s got zeros of `up`. A full gateway told the cluster nothing if its senders had hosts' tokens, so a whole fleet could. And a host that had slowly made a flood its usual share had a server refuse everybody, which paused absence after all.

**Found by.** A reviewer of an earlier fix.

**Cause.** That fix stopped excusing a whole shard for one host, and excused nobody instead. A gateway did not count how many hosts it refused. A write queue took any usual batch that had waited 2 s for a sign that the log was away.

**Fix.** A tick lists the producers that are refused alone. They are named as absent, but are down only from 30 s after the last such tick. Gateways and relays report refusals of hosts' tokens once there are two hosts, by the same `share.Crowd` as the write queue. One host's waiting batches do not stall a queue while the log moves.

**Test.** `TestAHostThatAloneIsTurnedAwayPagesOnlyOnceItStopsTrying` in `internal/ruler`, `TestTicksListAHostThatAloneIsRefusedAlsoOnceItIsAbsent` and `TestOneHostsUsualFloodKeepsOutNobodyWhileTheLogMoves` in `internal/storage/store`, `TestAGatewayThatRefusesSeveralHostsTokensSaysSo` in `internal/collector/receive`, and `TestAStormBySeveralHostsTokensIsReported` in `internal/collector/uplink`.

**Cost.** Format 5 has the list in ticks, and a time for each producer in checkpoints. A host that dies while it is being refused pages up to 45 s after its last try.
