# A server that is not ready

> Current. What a server does until it is ready.

A server that is starting cannot answer yet, but clients that spread their queries over all servers keep sending it their share.
It passes each such request to a server that is ready, once.
Nothing was measured, but refusing would have failed 1 query in 3 on three servers.

**The problem.** Summaries are not checkpointed, so a restarted server has none until it has caught up
with the log and backfilled. Clients that spread their queries over all servers (a load balancer
without health checks, or plain round robin) move on only when a connection fails.

| option | what clients of a three-server cluster would see |
| --- | --- |
| keep the port closed until ready | nothing wrong, but no status, metrics or profiles while they are most wanted; and after a restart of all servers, none could open before its backfill ended |
| refuse until ready | a third of all queries fail, though two servers could answer |
| answer from raw samples | a third of all queries land on an exact path that is sized for 5% |
| **pass the request to a ready peer** | one more hop |

These were reasoned about, not built and measured; the last is what runs. With no ready peer, a server
answers as well as it can, or refuses. A query that is refused as `unavailable` also gets its one hop.

- **One hop.** Two servers can each believe that the other is ready. A header stops the second hop.
- **Frozen peers.** A paused process accepts connections and never replies. Peers are probed four times a
  second, and a probe that fails (after 1 s) cancels every request that waits for that peer.
- **Whole replies.** The peer's reply is read to its end before any of it is sent, so a peer that dies
  midway leaves the request to be served locally, and never a truncated answer.
- **Changes go to one place.** The first version treated `PUT` of a plan set like a read: try a peer, and on
  failure do it here. But a frozen peer could wake and apply the old `PUT` after the client, told of
  success, had made a newer one. Now a change that was forwarded is never also done locally.
- **Bounded.** After two minutes of backfill a server takes its own share again, finished or not. That was too short for the whole fleet, where a backfill
  takes longer and the share would have gone to the exact path. So it is half an hour while peers that were ready before it still are.
- **Batches are not forwarded.** Collectors know every server and move on by themselves.

The same probe carries the shard count and the producer label. A server that has not yet served
exits if a peer disagrees, before it has written either to its folder; one that has served only ignores
that peer. So a wrong flag on a new server cannot stop a working cluster.
