# Membership: three copies on N servers, and moving them

> Replaced in part by [raft](raft.md). Three copies on any number of servers, and moving them.

Every server held every shard, so a fourth server added no room for samples.
Each shard now has three owners, who are listed in a replicated log of their own, and shards move under load when servers come and go.
With the load growing in step, the log took 0.44 cores a server on three servers and 0.40 on twelve.

*Since this was written, the log has moved to [etcd's Raft](raft.md). The placement and its planner are as described here. What is said of NATS and the guard is history.*

Code: `internal/shardlog` (`layout/` decides; `balance.go` and `place.go` act), `internal/server/members.go`. For operators:
[docs/operating.md](../../../docs/operating.md#adding-and-removing-servers).

## The problem
With three servers each held everything, so a fourth added no room for samples. The store now keeps a shard where the log keeps its
stream, so the log's placement has to be even, known everywhere without asking, and able to change under load.

## Who decides, and where it is kept (reasoned from NATS's source, not measured)
| option | why not, or what it leaves |
| --- | --- |
| let NATS place streams, and read its choice | it breaks ties at random, so few shards would share a triple; and it knows nothing of the stores |
| keep our map in the metadata of NATS's streams | an update has no compare-and-set, and cannot be read before NATS starts, which is when the guard needs it |
| keep it in the control stream | the same before start, and the log would depend on a package above it |
| a stream of the log's own, copied into the guard's ledger and gossip | **chosen** |

A *layout* is the members and each stream's holders. Each entry of the stream `layout` is a whole one, appended by compare-and-set,
and its position is its version. Every version that anyone holds is committed, so gossip just keeps the highest. Version 0 is a pure
function of `--members`, and needs no agreement: streams are dealt out three members at a time, so 12 servers make 4 triples.

The layout is intent, and is committed first. The leader of NATS's metadata makes NATS follow it, and a new leader carries on from there.
NATS has no public way to name a stream's peers, but it takes tags to avoid: we rule out everyone else. It lets the new replica catch up
as a learner, adds it to the Raft group, and only then takes the old one out. We remove a server from NATS only once no group has it,
because NATS would drop it from them at once and choose the replacement itself.

- A copy moves only while the two that stay are whole in both the log and the store, and three shards move at a time.
  To replace a lost member, one of the two may have a hole.
- Draining and removing are one state, *leaving*. We began with a second for the dead, and found nothing that it had to do differently.
- Nothing is copied anew merely because a server is away: a reboot would start to move a whole disk.
- A join moves only the newcomer's share. That costs triples: grown one at a time from 3 to 12, 24 shards end on 11 of them, not 4.
- Leaders are handed to each stream's first holder once all has been well for 3 s.

## The guard among N
The barrier already went through every Raft group, so its argument stands: it passes only if each stream has committed without the
returning member. The price is that a bad disk waits for *every* stream to have a majority. A new member is one with an empty disk,
and counts towards no majority until it votes, or a dead one of three could never be replaced. Witnesses are a majority of all.
Two rules were about "the cluster" and are now about each of the member's groups:
- Copied disks are trusted when a group is in doubt throughout. Counted over twelve, two copied disks of one triple would have waited for ever.
- A member with a hole is rebuilt only if each of its groups has a whole peer. Any whole member used to do, even one with no copy.

**Not covered**, beyond [log.md](log.md): the Raft log of a copy that is moving away has no marks, as NATS is about to delete it, so only its
checksums guard it. And founders that all lose their disks at once take it for a first boot, even if later members are running.

## Measured
`go test -run - -bench Scale -benchtime 1x`: the log alone, two streams and 125 appends/s of 17 KB for each member, appended from every
member and read by the holders. One run of 15 s each, on one disk of a 32-core machine whose load was 16 to 32, which is in the tails.
Single commits are now announced only to members that are reading the stream.

| members | appends/s | cores a member | ack p50 / p99 ms |
| --- | --- | --- | --- |
| 3 | 376 | 0.44 | 2.6 / 49 |
| 6 | 746 | 0.42 | 2.7 / 27 |
| 12 | 1,485 | 0.40 | 3.4 / 55 |
| 12, idle | 0 | 0.07 | |

One run each, on the same machine:
- The log alone, four members under that load for 40 s, none of it trimmed: draining one took 6.9 s. The slowest ack at the other three was 77 ms.
- Whole servers with 100 hosts, 24 shards and a minute or two of data: three joined three in 18 s, and a drain took 7 s. All 5,252 queries
  over those two minutes were answered from summaries, the slowest in 12 ms. Moving a store of real size was not measured.
- 16 servers with 48 shards settled 7 s after `vouch up`, and 5 s after it resumed.

## What the tests found
`TestMembership` (the log) and `tools/e2e/members_test.go` (whole servers) passed at once, which said little. A throwaway loop on the
same harness did more: under load, join or drain a member, and within 2.5 s kill, wipe, freeze, restore or lose one, or kill all.

| how | what | fix |
| --- | --- | --- |
| reading a drained cluster's logs | NATS dials a removed member for ever, and would merge with another cluster that took its address | drop the route |
| the loop, 1 of about 410 rounds | a holder that was to stay died as a move began. NATS places nothing on a server that it has not heard from, and the planner leaves a moving stream alone: stuck on two copies | the move replaces the lost holder in place of its source |
| the loop, 2 of those rounds | all were killed between a member's removal from NATS and from the layout. It started again, NATS took it back, and it stayed a voter that never votes | dismiss removed members again |

Each has a scenario that failed before its fix. After them, 233 rounds with 586,587 acknowledged entries all settled. In no round,
before or after, was an entry seen lost, doubled or different. The loop had no partitions; the fault suite has.

## A kill that CI found
CI once saw the replacement of a dead server hang ([bugs.md](../../bugs/fixed/before-0.4/bugs.md) has each cause). The test passed 25 of 25 runs under stress, so we read the log, guessed, and aimed the
kill at the moment when NATS's `meta.sum.tmp` exists. More stress, under the race detector on five cores, then found the rest.

| what | failed before | failed after |
| --- | --- | --- |
| whole servers, killed between the two writes of a stream's settings | 3 of the 3 that hit it | 0 of 16 |
| the same on the log alone; all three at once; a real hole while one is dead (a scenario each) | 3 of 3 each | 0 of 3 each |
| a rebuild whose barrier timed out was not tried again for ten minutes | 2 of 4 | 0 of 8 |
| the leader dies when the destination has a vote and no entry | 2 of 8 | 0 of 21 |

For the last, NATS ignores an empty voter unless all vote, so three of four could elect nobody. After 5 s without a leader, a moving stream now counts that vote
(`countEmptyVotes`). The cause is read from NATS's source and fits the runs; we did not capture the Raft state.

We also froze servers 6,389 times during the tests of moves and checked their disks as a restart would, after the first fix: no false alarm.
Five more runs failed while 27 GB were being deleted from the same disk, which stalled it for about two minutes. We put those down to the stall, without proof.

**Left:** a lost member is not replaced while *both* other holders have a hole. And we could not make two empty disks, forced in just after a move, fork the log: 0 of 28 runs,
and 0 of 33 with the metadata's snapshot after a move switched off. We changed nothing there, and do not know it to be safe.
