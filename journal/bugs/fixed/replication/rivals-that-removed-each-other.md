# Two sides that had recovered and removed each other both went on

**How it showed.** Six servers were cut into three and three. Each side was given `vouch recover --yes --without`, and then `vouch remove` for the other's servers. When the network healed, neither refused. Both gateways wrote to one side, which counted all 24 hosts.
The other answered `count(v)` with nothing, a fresh watermark and nobody named. Its only warning was the recovery's, about the time before it. Without the removals, both refuse.

**Found by.** A tester who checked every promise, and again a tester of the fixes for rival recoveries. The first one's script [was changed so that it no longer showed this](../../../checks/promise-check-6.md).

**Cause.** A server learned of a rival only from its peers' reports, and it does not listen to a member that it has removed. Gateways reach both sides, but compare their cluster, and not their history.

**Fix.** The record of a recovery keeps the addresses of the members that were out of touch, founders or not. Once such a member is removed, every server asks it each second where it stands, on the log's port.
The call gives no name, so it cuts off nobody if another cluster has the address. An earlier attempt, which went on listening to removed members, was left out for that reason.
The member answers with its history only if that can acknowledge entries, and hears of no rival among its own members. The server that asked refuses for 5 s if that history is another recovery of its own, or an earlier one that has removed some of its present members.
The second is a side that kept its majority, and replaced the other without a recovery. A removed server that comes back alone or on a folder from before the recovery, another cluster and one that was restored from a backup are none of these.

**Test.** `TestTwoRecoveriesThatHaveRemovedEachOtherKnowOfEachOther` and the rest of `outsider_test.go` in `internal/log/consensus`. `TestSidesThatHaveRemovedEachOtherFindEachOther` in `internal/log/shardlog` has real processes.
Six servers and two gateways were also cut into three and three by a packet filter. All six refused within a second of the healing, where none had within 20 s. One side went on 5 s after the other was stopped.
It then refused none of about 300 queries each with a removed server on its old folder, another cluster, and a restored copy at the other side's addresses.

**Cost.** One connection a second from each server to each such address, for good. The record has one more field and the log's port one more call, and 0.2 ignores both. So a recovery that 0.2 has made or passed on is not covered.
A side that has never recovered asks nobody, and goes on while the other refuses. Two sides do not find each other if all the servers that were there at the recovery have since been replaced or have moved.
A cluster that was made by recovering a copy of a server's folder is such a side, and may refuse if it can reach the original. Restore a backup to make a copy.
