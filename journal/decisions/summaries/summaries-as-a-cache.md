# Summaries are a cache that knows when it is out of date

> Replaced in part by [one-writer](one-writer.md). Summaries that never hold up the log, are computed once, and are saved.

Every replica made every summary inside the loop that applies the log, so readers slowed writers, late writers were declared absent, and absent ones made everything dearer.
Now applying a batch only notes which producer added samples between which times; one replica computes each step afterwards, the others copy it, and a query repairs what it finds out of date.
In the judge's `incident.yaml`, the samples taken went from 49% to all, and the dashboards that failed from 44% to none.

*Since this was written, queries have stopped computing and repairing: see [one-writer.md](one-writer.md). Tables have become [slabs](slabs.md).*

[The package's comment](../../../internal/storage/slabs/doc.go) has the mechanism and a worked example, and [certifying.md](../../../docs/certifying.md) its place in the argument for an answer.
[incident.md](../queries/incident.md) has the six further changes that it took before the design paid.

## What we weighed

| design | why or why not |
| --- | --- |
| Keep updating summaries with each batch, and ration the views | Any ration is a guess, and a wrong one delays acknowledgements. A revision's repair would still come before its acknowledgement. Not built. |
| A second follower of the log, for summaries | A query would need the two followers at one position, so it would wait for the slower. A backlog would be repaired piece by piece, for views that nobody reads. Not built. |
| One replica keeps the summaries, and the others ask it | Every query crosses the network, and a server's death is felt until another has rebuilt them. Not built. |
| **Runs that carry their position, and a journal of changes** | A run states a fact that stays true, so it can come from anywhere: a peer, a file, a query. Nothing has to be handed over, and work in the background can be late or shed without changing an answer. |

The last leaves one real choice, and we built both. `47d6ef4` has every replica compute every step.

| one eighth of the fleet, on a machine of 8 cores | one computes, two copy | each computes |
| --- | --- | --- |
| `fleet.yaml`, cores, on two machines in opposite orders | 1.76; 1.73 | 1.96; 2.07 |
| its dashboard p99, ms | 27; 25 | 31; 24 |
| `incident.yaml`, cores, on one machine | 2.73 | 3.44 |
| its dashboard p99, before the last fixes of incident.md | 3.9 s | 3.6 s |

Copying saves a tenth to a fifth of all CPU for the same tail, so we kept it. It saves less than we expected, because a step of a small view costs about as much to look up, send and store as to compute.
With 24 shards a depot has four hosts in each, and copying may be the dearer way: see [whole-fleet.md](../../runs/whole-fleet.md).

## What follows from it

- **A budget.** Each view's steps are timed. If they do not fit the cores set aside, rules are kept, then declared views, then learned ones, in each class by reads for their cost. A view that is shed is computed when it is read.
- **The first answer is the backfill.** A costly range query that the plan lacks has its views made on the spot. They stay for its refreshes, other servers copy them, and the plan finds them filled when it learns the query.
- **Summaries are saved** with each checkpoint. At first that was without a sync, and on real machines every power cut then took the file. Each view has a checksum, and the file names its history of the log. Whatever is sound is used, and the journal says what has changed since.
- **A step that is about to be ready is waited out, not computed.** The answer stops one step earlier, as it would have a moment before.

## Wrong guesses

- We thought that taking summaries out of the log's way would be enough. The first version, `2198586`, took 99.9% of the samples and still failed 48% of dashboards: the circle now closed through the queries.
- We nearly chose the wrong design on one run. Having each replica compute gave a p99 of 342 ms where copying had given 2.8 and 3.9 s. On the machine that had given 3.9 s it gave 3.6, and copying, with more room for garbage, gave 328 ms on the machine that had given 342.
- We meant to call an answer from views made on the spot `exact`. It goes through the checks of a summary answer, and the canary should sample it, so it is called one.
- The simulation found summaries of an abandoned history in an answer. That was its own mistake, since it saved every file under one history's name, and the servers do not. It shows that the name is needed.
