# Life without a majority

> Current. What is still answered, and what is said, when most of a shard's servers are gone.

With two of a shard's three servers gone, every server said "catching up; retry", refused every query and stopped every rule, even those that had nothing to do with that shard.
Now each refusal names the servers to bring back, a query that names its producers needs only their shards, and `unconfirmed=allow` shows the rest, uncertified.
What decided the rule for "needs only" is that one acknowledged sample in a shard that we cannot see is enough to make an answer wrong, so only the query's text may rule a shard out.

## Which queries go on

A series lives in the shard of its producer label's value, and the shard refuses it otherwise. So a query needs only some shards if **each** of its selectors has `instance="a"`, or a regular expression
that is a plain list. The others are replaced by `shard.Omitted`, which has no producers, so the rest of the engine does not know.

- **Asking the shard's last roster** would answer far more, such as a depot whose hosts were all elsewhere. But this server may be the one that is cut off, and the other two may have acknowledged a new host in that depot. Rejected.
- **Always leaving out the shards that are not needed** would be simpler, and a little quicker. But a cut is promised to fix every producer. So a shard is omitted only while it has no lease, and the cut says so. It can be used again for queries that do not need that shard, and is refused for others.
- **Vouch's own metrics and `info()`** always need every shard.

Rules use the same path. A server takes its share of them while it waits for a majority, if another is waiting too and none is ready: a server that is alone in its view is more likely the one that is cut off.
Rules that need the lost shard are not decided, which raises `VouchRulesUnknown`, and they are caught up afterwards.

As before, a server uses the recording rules that it last heard of. If it is cut off from the rules' log and not from the shards that a query needs, it may expand a name by a definition that has since changed.

## Unconfirmed answers

The permission travels in the request's context and is not among the query's options, so no default can reach a rule, and look-ups get it with no code of their own.

- **Staleness is counted from when the shard's time stopped.** Otherwise the answer would be refused as `stale` a minute into the outage that it is for.
- **The watermark stays where the lost shard stopped.** Going on with the healthy shards would draw a total that falls at the moment of the outage, which is the graph that Vouch exists to prevent.
- **There is no cut**, since asking at it again would give the same numbers with a certificate. The results cache and the canary are passed by.
- **A mirror goes back to the survivor's position.** A dead server may have fed it past what the survivor knows to be committed.

## Who is missing

It is judged from outside the path of any answer, and only chooses words, spares waits and shares out rules. A server that is cut off cannot tell that from the others being dead, so `vouch status` offers both.
