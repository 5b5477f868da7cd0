# A declared query was refused as `unplanned` just after `backfilling` had turned false

**How it showed.** Once, in a recorded run in which two servers' logs were half cut off and one server had rebooted. A server said that the plan was active and not backfilling. 0.2 s later it refused a declared query with `source=summary`, since "the plan is changing". It answered 1.4 s after that.

**Found by.** A check of the promises.

**Cause.** `backfilling` speaks for some replicas, and the query could read others, which had rebooted or were behind in the plan. Which way that run took is not known. Tests show four:

- A server that could not confirm its shards passed the query on, and sent back the refusal of a peer that was behind.
- A server that was not ready passed on `GET /api/v1/plan`, and then answered the query itself, or passed it to another peer.
- A ready server's own replica had been reopened, and had yet to take up the plan.
- A server without the shard believed the first owner that answered.

**Fix.** No report can speak for a replica that falls behind after it, so the reader looks further. It asks the other owners if one lacks a view or some steps. A server whose summaries lack them passes the query on to a peer,
and says `unavailable` if it is not ready itself. No server sends back a peer's 503 `unplanned`: it gives its own answer or refusal.

**Test.** `TestADeclaredQueryIsUnplannedOnlyWhileAReadyServerLacksIt` in `server/api`, and `TestAnOwnerThatLacksAViewIsNotTheLastWord` in `storage/mirror`.

**Cost.** While a plan rolls out, or for a range that is longer than was declared, a server without the shard asks all its owners in turn, and a refusal of `source=summary` takes one more hop.
A server that cannot answer at all says `unavailable` also of a query that truly is not planned. If no peer could be reached, the refusal [stayed `unplanned`](a-declared-query-is-unplanned-out-of-reach.md) until a later fix.
