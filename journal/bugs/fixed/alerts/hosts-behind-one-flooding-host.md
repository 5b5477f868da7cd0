# Hosts whose samples wait behind one flooding host could page

**How it showed.** In a review of [the hosts behind a few refused ones](hosts-behind-a-few-refused-ones-paged.md). If for over half a minute every push that the cluster refuses has only one host's samples, the other hosts of that Prometheus are declared absent, and can page. So can up to eight hosts that push with their own tokens to a full gateway, if it refuses nobody else.

**Found by.** A reviewer of an earlier fix.

**Cause.** A gateway gets the same from a sender that has only the flooding host, while some other host has died. Senders have no names to tell the two apart.

**Fix.** At first none, since to pause a shard for one host is how [one sender kept a dead host from being named](../ingest/one-sender-pauses-absence.md). Batches now have an origin, and [the gateway reports the origins that it holds up](../../../decisions/completeness/own-trouble.md). Their silent hosts are named, which is true, and do not page.

**Test.** `TestAGatewaySaysThatHostsWaitBehindOneThatFillsEveryRefusedPush` in `internal/collector/receive`, and `TestOnlyTheHostsThatWaitBehindARefusedPushAreSparedAPage` in `internal/ruler`.

**Once listed as:** Hosts whose samples wait behind one flooding host can page.
