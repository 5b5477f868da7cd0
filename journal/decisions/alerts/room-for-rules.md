# Rules get a share of memory, by an estimate

> Current. An edit whose rules would not fit `--memory` is refused before it is written. [One account](../storage/one-account.md) has since added compiled patterns.

## The problem

At `--memory 512MiB`, 32,000 plain alerting rules took a server to 773 MiB. Rules are in the log, so each start loads them again, and a control group would kill every server over and over.
[Alerts on a long chain of recording rules](../../bugs/fixed/alerts/many-alerts-on-many-rules-fill-memory.md) did the same with far fewer.

## Where it goes

This is the heap of one server with 8 shards, and 10,000 rules that each have a selector of their own.

| what | KB for a rule |
| --- | --- |
| a view in each shard, with its input and its list of extents | 7.2 |
| its parsed query, in several forms | 2.4 |
| a list of producers for each shard | 2.0 |
| its definition in the plan, and its program | 2.9 |
| the ledger, the schedule, and the rest | about 6 |

No one structure holds most of it, and half is for each shard. So nothing was shrunk. With 48 shards, of which a server holds ten, 100,000 such rules are estimated at 3.2 GiB. Servers of 32 GiB leave them 9.6.

## Options

| option | outcome |
| --- | --- |
| Refuse while the heap is full | Not built. A rule takes its memory only after the edit, once it is planned, and quick edits would all pass. A leak of series would also stop every edit. |
| A limit on the number of rules | Not built. One rule can have a thousand selectors, or read a thousand recording rules. |
| **An estimate from the rules' text** | Kept. |

The share is 30%, which leaves series room below the mark of 45%. `FuzzRulesKeepAboutWhatIsEstimated` holds the estimate to the real heap. It counts a view for each selector, though rules that differ only in a threshold share one.
An edit that adds nothing always passes, so a cluster that has too many can still be edited, and rules that are saved always load. A team may take half of what the others leave, so that one team cannot stop another's rules.

## What is left

The server that takes the edit goes by its own `--memory` and shards. Firing alerts, and the lists of producers in a large fleet, are not in the estimate.
