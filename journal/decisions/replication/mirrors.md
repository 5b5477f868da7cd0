# Shards on three servers, answers from any

> Current. Shards on three servers, and answers from any.

Once a shard lives on only three servers, a query on any other server needs to know both who is complete there and what its summaries say.
The small roster is pushed to every server, and the large summaries are fetched when a query needs them.
Pushing the summaries too would have taken an estimated 5 GB on each server.

## The problem

Every server followed every shard, so a fourth server added no room for samples. One eighth of the fleet took a core and
5 GiB on each; the whole would have taken eight of each, on every server, and more disk than a machine has.

A query needs two things from a shard. The **roster** says who is complete, and is read whole by every query: the cut, the
watermark, who is absent, what is withheld. The **summaries** are large, and a query reads a few cells of them.

## Options

The figures in this list are estimates from the yardstick's profile, made before building anything.

1. **Ask the holders for everything.** Nothing is copied. But coverage compares absentees with the complete producers of the same
   group, across shards, which is a second round. Rules poll for "is this step complete" many times a step. And a refresh that needs no
   new point would still wait for the slowest of several servers.
2. **Every server follows every log, and keeps only the roster.** The roster is a function of the log, but not of the log alone: whether a
   sample is a replay is settled from the raw store. And each server would read all 25 MB/s.
3. **Push roster and summaries to everyone.** Reads stay local. Producers are placed by hash, so a depot's slice has a cell in every
   shard: 28,000 slices x 24 shards x 240 steps is about 5 GB on each server, for cells that most of them never read.
4. **Push the roster, pull the summaries.** The roster changes by one line for each batch, 6,700 a second for the whole fleet. Chosen.

## What was built

A server keeps a **copy** of the shards whose streams the log keeps there, so one map serves both and no sample crosses the network
a fourth time. It keeps a **mirror** of the others: the published half of the roster, rebuilt from deltas that any holder can send.
Mirrors leave the common labels out of series' names, so hosts of one kind share them.

**The lease is the old one.** A mirror appends a tick to the shard's log, and may answer for 6 s once its feed has brought that
position. We first sketched leases granted by the holder, nested in its own. That is a second protocol to get right, to save some
200 small appends a second. A mirror's tick does not move the shard's clock: if all three holders were down, mirrors would otherwise
keep the log from falling silent, and every producer would be found overdue.

The lease belongs to the server's **seat** for the shard, not to the copy or the mirror in it. In a move, the newcomer takes the seat once it
has all that the seat has shown, so no query waits and no revision is held for a lease to run out.

**Excerpts.** For the steps that it has not kept, a query asks as few holders as cover the shards in which it can match anybody. Each merges
its shards' cells before replying. Calls to one holder share requests, three at a time, so their cost falls as load rises. Another holder
is asked as well after 30 ms of *silence*, not of waiting: a holder that is answering others is only busy, and a second copy of the work
would make that worse.

## Two things that had to change

**Kept points no longer ask the tables what has changed.** That would be a round trip for every refresh. The roster now lists its
revisions, and a point holds until one touches its query's producers. It is the same argument as the lease's: nothing else can change
what has been answered. One case needed care. A producer that comes back from absence has its seal *behind* steps that answers have
covered, and its next samples are not revisions. So the revision that brings it back counts from its seal.

**Revisions can be undone for three seconds.** A cell that has changed since the cut used to mean "retry", which took microseconds on
one server. Across servers the cut is milliseconds old when it arrives, and while a depot backfills, a region's query might never get in between two revisions.
A shard now keeps the rows that revisions replace. The simulation, with mirrors reading from a copy up to 2 s ahead, found
a case that this missed in 1 seed of 200: a host that gains a matching series while its seal is behind the others'. Those steps are kept too.

## How it is checked

Every query test reads all shards but one through a mirror and the wire format. In the simulation half of the seats are mirrors, fed by whichever copy
has the next delta. The store's tests cut a mirror's feed and require it to have stopped answering before the revision is acknowledged.

## Two things that followed

**A new query looked at every host.** Producers are now indexed by their common labels. In a shard of 5,000 hosts, finding one depot's went from 235 µs to 2.6 (`BenchmarkNewScope`, one run each).

**A move ended every earlier cut**, since the newcomer's roster has no past. The fault suite found that, not we. A seat now keeps its former roster for 15 minutes, and a server that lacks a cut asks each peer in turn.
