# Two sides that have recovered and removed each other both go on (open)

**How it showed.** Six servers were cut into three and three. Each side was given `vouch recover --yes --without`, and then `vouch remove` for the other's servers. When the network healed, neither refused. Both gateways wrote to one side, which counted all 24 hosts.
The other answered `count(v)` with nothing, a fresh watermark and nobody named. Its only warning was the recovery's, about the time before it. Without the removals, both refuse.

**Found by.** A tester who checked every promise, and again a tester of the fixes for rival recoveries. The first one's script [was changed so that it no longer showed this](../promise-check-6.md).

**Cause.** A server learns of a rival from its peers' reports. It neither calls a member that it has removed nor listens to one. Gateways reach both sides, but compare their cluster, and not their history.

**Fix.** None. In one attempt, a server went on calling the removed founders that a recovery had done without. It read their reports only to see whether they led in a rival history that had removed it. All six servers and both gateways then refused.
It was left out because it changes the ordinary recovery too. A side cannot tell a dead machine from one that is cut off, so it would call that address ten times a second for good. Another cluster may come to use the address, and by the code, a caller there cuts off the member that has its name, unless TLS keeps it out.
It also missed servers that had joined later, whose addresses are not kept. A fix needs a call that displaces nobody, which is a change of the protocol, or gateways that can tell a rival history from an older one. Neither was tried.

Recover only one side, and remove a server only once it is stopped for good. If it has happened, stop the servers of one side, and empty their folders.

**Test.** `TestTwoRecoveriesThatHaveRemovedEachOtherKnowOfEachOther` in `internal/log/consensus`, which is expected to fail. Its network drops what a removed member sends, as `internal/log/shardlog` does.

**Cost.** The answers stay wrong until an operator empties one side, and what only that side had is then lost.
