# Reads under a lease, or behind a barrier

> Current. How an acknowledged sample gets into every later answer, on any server.

An acknowledged sample must be in every later answer, though each server answers from a replica that lags behind the log.
We built both a round trip to the log before each query and leases that make only late samples wait, and chose the leases.
The 99th percentile of a dashboard was 15 ms with leases and 109 ms with the round trip.

*Since this was written, a shard lives on three servers, and the others have [mirrors](mirrors.md) of it, under the same leases. The recording rules have [a lease of their own](../../bugs/fixed/alerts/an-acknowledged-rule-was-unseen.md).*

## The problem

An acknowledged sample must be in every later answer, whichever server gives it. Each server answers from its own copy
of a shard, and that copy lags. The log cannot be asked how far it has come: in an experiment with JetStream, with leaders
cut off, stream info was stale in 2,071 of 10,528 answers and the leader's own get-last in 64 of 7,539. Only a write was
never stale (0 of 27,824).

The lag matters even on one machine. With the wait described below taken out, the three-node test failed on its third
sample: `a answers queries without {host-2-0 ...}, which was acknowledged`.

## Two ways, both built

**Barrier** (`BarrierReads`). A query appends an empty record to every shard's log and waits until its own server has
published them. Queries that arrive before a barrier is sent share it. Acks wait for nobody.

**Lease** (the default). Each server appends a tick to each shard every second. Once it has published its own tick, it
may answer until 6 s after it *sent* it. The cost moves to revisions, the few batches that can change an answer already
given: their ack waits until each other server has reported publishing them, or its lease must have run out.

The two are one mechanism. A shard remembers when its newest own, published record was sent. A lease asks that this be
later than 6 s before the query; a barrier, that it be later than the query.

`go test ./internal/store -bench .`: three nodes in one process, eight shards, no other traffic, one local disk, on a
32-core machine that was busy with other work. Means of 300, three runs:

| | lease | barrier |
| --- | --- | --- |
| before a query may read | 37-54 ns | 2.2-2.6 ms |
| ack of a revision | 2.4 ms | 2.7-3.0 ms |

We expected the revision to be dearer under leases, by a round of reports. It did not show: the two are within this
machine's noise, and the barrier's is the higher. The barrier's 2 ms is its best case, since a query waits for the slowest
of eight quorum fsyncs and here none crosses a network. In an election it waits for that too (1.3-3 s in that experiment),
while a lease lasts through one. So leases are the default.

Under the fleet's load (one eighth of it, three servers, 6 minutes of history, 60 s measured, one run each on a busy machine):

| | cores | dashboard p50 / p99, ms | ack p99, ms |
| --- | --- | --- | --- |
| lease | 3.6 | 2.0 / 15 | 78 |
| barrier | 5.4 | 12.7 / 109 | 100 |
| lease, a server killed for 30 s and restarted | 4.7 | 2.0 / 26 | 1,631 |
| barrier, likewise | 6.6 | 11.2 / 1,141 | 961 |

The trade is as expected: when a server dies, leases make writers wait and barriers make readers wait. Readers are the job.
The barrier stays in the tree, as `--barrier-reads` (first in `de29806`).

## What leases cost

- When a server died, revisions waited for up to 6.25 s, once; the last section says how that became 1.7 s. Other batches do not wait. `Submit` waits 8 s, so that the first
  attempt can still succeed. A shorter term would cut this, but the term must cover a tick's interval plus an election.
- Each server adds one append a second to each shard when idle. Under load the tick rides on a data record.
- Clocks must run at nearly the same rate (250 ms in 6 s). They need not agree on the time. A machine whose monotonic
  clock stands still while it is suspended [notices that by its wall clock](../../bugs/fixed/storage/suspended-server-outstayed-lease.md). If both stand still, [a peer's echo shows it](../../bugs/fixed/clocks/a-pause-of-both-clocks-outstayed-the-lease.md).

## Details that safety or progress hangs on

- **A verdict waits only for the leases known when its record was applied.** A later tick lies after the revision in the
  log, so its lease implies the revision. If later ticks counted, a server whose reports were lost would block acks for ever.
- **A report outlives its sender's restart.** The restarted server is behind what it reported, but its next lease needs a
  new tick, which lies later still. For that, ticks carry a random nonce, and a writer forgets them all when a shard is reopened.
- **A checkpoint hides the ticks before it**, so a shard that opens assumes that every peer has just ticked.
- **One tick at a time.** A server replaying ten minutes of log would otherwise claim a new lease every second, and stall
  all revisions until it had caught up.
- **The hot path reads the list of shards twice**, around the leases, or it could pair an old lease with a reopened shard.

`internal/lease` holds the rule, with no clock, and is tested against a seeded reader that lags, restarts and loses
reports. With the wait halved, seed 0 fails. `TestAcknowledgedRevisionsAreOnEveryNodeThatAnswers` stalls a real follower,
and requires that it refuse queries by the time of the ack.

## Ending a silent server's lease early

With a server frozen, the acks of revisions took over 5 s, since they waited out its lease. We wanted 2 s.

| option | why or why not |
| --- | --- |
| A term of 1.5 s | Ticks would have to be three times as frequent, on every shard and from every server. Every election, and every shard that fell a second behind, would then stop queries. Not built. |
| Barriers | Measured above: they make the dashboards' p99 seven times as long. |
| Revoke a lease when its holder's connection closes | A closed connection does not prove that the process has ended, and a frozen one closes nothing. |
| A majority of the shard's owners renews a short lease | The holder and the server that acknowledges may disagree about the owners during a move. |
| **A long lease, which also needs unbroken contact with any one other server** | Chosen. Heartbeats go beside the log, five a second for each server and not for each shard, so an election or a backlog does not touch them. |

Each heartbeat echoes the last one that its sender heard from each peer, which is a promise not to give that peer up for 1.5 s. A server acknowledges without a holder once *all* the others have said, since the holder's tick, that they have given it up.
When they hear it again they begin a new session, and the holder counts only ticks that it sent after it saw that. "Any one" against "all" needs no agreement on a quorum. With two servers silent it falls back on the full term.
A server with no contact at all still answers a query once a tick that it sent *after* the query began has come back, as with a barrier.

On paper we first had the session begin at the time in the first heartbeat that was heard. That heartbeat may have lain in a buffer since before the tick that was revoked. `contact_test.go` holds links up for seconds to find such cases.

A killed server that came back still held acks for 4 s, since it claimed a lease while it was replaying its log. It now claims none until it has caught up.

The judge ran an eighth of the fleet against three servers on one machine of eight cores. The steady runs alternated. Each figure is one run.

| | `50974e4`, with the first log | now |
| --- | --- | --- |
| the slowest ack with a server frozen | 6.06 s | 1.44, 1.40 s |
| and killed | 4.58 s | 1.39, 1.08 s |
| steady: cores | 2.28, 2.34, 2.29 | 1.42, 1.42, 1.34 |
| steady: p99 of acks | 84, 114, 75 ms | 57, 62, 67 ms |
| steady: p99 of the acks of revisions and replays alone, under 1% of all | 174, 339, 147 ms | **371, 370, 385 ms** |

Much besides the log has changed between those builds, so the cores say only that the whole is no dearer. We did not find why the slowest revisions take longer.
