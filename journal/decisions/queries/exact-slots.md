# A slot is for computing

> Current. An exact query gives up its slot while it waits for other servers, an overload takes no idle core away, and a refusal comes on arrival.

## The problem

In the whole fleet's rush, queries were refused while 10 to 23 of 64 cores idled. [The budget](exact-budget.md) had four parts in that.

1. A query kept its slot while other servers worked for it, and that wait counted as its pace.
2. While `vouch_query_overloaded` was 1, which it was for the whole rush, a server had two slots and lent no core, however many were idle.
3. The budget accepted a query for a wait of 5 s, and in a crowd the gate cut that wait short after 2 s. So refusals took 2 s, and held a connection meanwhile.
4. A query could borrow the idle cores less one, but the cores that it had borrowed were then no longer idle. And above 65% of the cores none was lent, its own included.
   A lone fleet-wide sum used 1.1 of 3 cores.

## The decision

- `Slot.Aside` frees the slot for the wait, and coming back never waits. The query's samples stay in the bound on those in flight, which stands for its memory.
- An overload refuses costly first-timers, and changes no other limit.
- In a crowd, a query is accepted only for an estimated wait of 2 s. Once accepted, it is refused only after `--exact-wait`, which takes an estimate that is five times too low.
- While no query waits, those that run share all the cores but one. A person's query is spread from 100,000 samples on, where it was a million. [The turns](one-queue.md) still decide how many compute.
- A query that would hold over 100 million points, as a quantile over a large metric of the fleet does, is refused by its estimate. It used to fill its share on every shard, fail, and then fetch raw samples to fail again.

**Freeing the slot moved the queue to the owners.** We had not foreseen that the slots were also what bounded the reads in flight. In the next run at full size, up to 300 queries on a server waited for peers, and up to 1,027 reads waited at one owner,
whose running ones got few turns beside the writers' builds. Its pace lagged, and it knew of no crowd. So over 128 in a lane now count as one, and a budget also refuses while its first in line is later than the wait that it accepts. That was not run at full size.

Two things in the turns cost an idle server its cores:

- A task offered its core every millisecond, which woke an idle one for nothing. On a virtual machine that was 10 to 15% of a query's processor time. It now looks first whether a core is idle.
- Contention is the threads' waiting over their running. In a process that mostly sleeps that is high, since each waking waits a little. Waiting for less than a quarter of a core no longer counts.

With both, a sum over a day of 400 hosts went from 104 ms to 75, while the build before all this work went from 171 to 267 as the machine got busier. That is one run each, on three shared cores.

## What was not done

- **One budget for a server's own queries and for its peers'.** It could no longer deadlock on this path. But `--exact-slots 1` would then starve other servers' queries, and any wait under a slot that is added later would bring the deadlock back.
- **One scheduler in place of `admission`, `exact`, `spare` and `turns`.** Its prototype gained nothing, and servers that share cores cannot judge one.
- **Lending no core while the turns are crowded,** alone. An idle server looked crowded, as above. It now takes that and a busy process.

## Not shown

Each rule has a test in simulated time, but none was measured by itself at full size. The gate before the budget can still make a new query wait 2 s for its refusal.
A one-off query that is large but possible is still accepted when the server is not overloaded, and may take a slot of each server for seconds.
