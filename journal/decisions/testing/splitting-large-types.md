# Splitting the largest types

> Current. Where the roster, the store, the API and a query were cut, and why the lane was not.

A few types had each come to do many jobs, over state that any of their methods could change. Small files hid that. We listed which fields each method
reaches, directly or through others, and cut where few crossed.

| type | methods before | its package's lines | what has left it |
| --- | --- | --- | --- |
| `api.API` | 67 | 4,776 | nearly all: `call`, `dispatch`, and seven packages of routes |
| `roster.Roster` | 228 | 13,780 | `rosterview`, `hostload`, `sendername` |
| `store.Store` | 85 | 6,941 | `logrecord`, `logwriter`, `contact`, `inventory`, `retention` |
| `query.attempt` | 183 | 7,251 | the types `question`, `account` and `cutState`; `ownseries`, `unconfirmed` |

## The roster

It held both the state that applies the log and all that queries read, under one lock. A mirror was a whole `Roster` with whole producers, of which it used a few fields.
The two halves already met in one place, the update that is also a mirror's delta. So a `View` now owns what is published, and a mirror has nothing else.

- A catalog was built by methods of the producer that wrote its private fields. The producer now fills in a `Draft`.
- The descriptions of metrics were one map for both halves. Each now has its own, so a reader sees a description when it is published, as on a mirror.
- Embedding the view in the roster would have changed no caller, and left all 228 methods in its method set. We changed the callers.
- The package is not called `view`, since that word is a summary's, and names variables in every package that imports it.

## What was not split

**The lane** (212 methods). Its work on relabelled targets has only five ways in, but reads the private fields of every series, as do its counting of scrapes and its relaying.
A type that only wraps the lane would lower the count and hide nothing. A chain of embedded layers would reorder fields that are laid out for the cache. The first step is
a package for a series and its table, whose fields the other parts would then reach through methods.

**A peer's liveness** is still judged in four places: by Raft for elections, by heartbeats for leases, by inventories for routes, and by probes for forwarding. Each watches the
channel that its user depends on, and a lease is safe only by its own timing. The status and the moves of replicas go by one `placement.Health`.

**The decoders of OTLP and of remote write** look alike, but share all their logic already, in `codec.Message`. What is left is each format's field numbers.

## What it cost

No move was timed by itself. Each was made by a script on the newest code, with the type checker saying which names crossed the new border.
That exports whatever a test touches, and it once made a view's rows public. So read the list of what it has exported.
