# One account of what clients make a server keep

> Current. Patterns and held definitions are kept once and measured, the plan has shares, and a test holds the sum to the heap.

## The problem

Declared queries, learned ones, rules with patterns and held views each took a server of 512 MiB past 768. Each had its own estimate from the length of a text, or none.
Whatever no owner counted was also taken for series, so a reader could have a healthy fleet's new series refused.

## What a pattern takes

| pattern | bytes of text | bytes compiled |
| --- | --- | --- |
| `5..` | 3 | 2,200 |
| ten plain names | 89 | 600 |
| 2,000 plain names | 18,000 | 110,000 |
| 300 names with dots | 6,900 | 350,000 |
| a DNS name, with counted repeats | 40 | 119,000 |

| option | outcome |
| --- | --- |
| A factor on the text | It was 32 for rules and 100 for requests. The table has factors from 6 to 3,000. |
| A factor on the instructions | Not built. The library keeps a map, a tree of matchers, a program or a second, one-pass program, by rules of its own that change. |
| **Walk the compiled matcher by reflection, once** | Kept. It is within 13% of the heap for nine shapes of ten, and 47% over for a short list. It costs 18 µs for a small pattern. |

`engine.Parse` interns each pattern behind a weak pointer, so a rule's copies in the plan, the shards and its query are one, and the collector refunds it. It is still compiled at each parse, and then dropped.
A share counts a pattern once for all its users within that share, and the account once in all.

## The plan

A plain query takes about 15 KB with 8 shards, nearly all of it in the shards: the view, its input, and its place in a sieve.

| option | outcome |
| --- | --- |
| A limit in the log's state machine | Not built. Servers may differ in memory, and would then apply the log differently. It would also need a gate. |
| **Weigh before the record is written** | Kept, as for rules. A learned query's record already had a weight against 64 MiB. The proposer now scales it so that 64 MiB stands for its share, and the last release applies it alike. |
| One share for rules, sets and learned queries | Not built. One would have to displace another, and a reader could then unplan a rule. |
| **Leave out of a server's own plan what does not fit** | Kept, for what is already saved. To everybody it looks like a server whose plan lags, which has always had to give right answers. |

## Saved rules

Not evaluating those beyond the share would lose pages. So they take turns at a further tenth of it, and are prepared anew for each step. Recording rules are always kept parsed.

## The test

`tools/memory` starts a real server for each kind of load, and compares the growth of its live heap with that of its account. A test within one process would not show that the server has forgotten to add a part.
Wrong guesses that it showed: a rule seemed to take 40 KB, of which 21 were the log's compressors, which take 16 MB each at their first large record. And each shard files a list under every one of its values, which no estimate had.
Under late samples the heap grew by 93 MB and the account by 11: it lacked the writer's outbox, replaced steps, each view's last mend, and unread replies. A first version had each cached query count a shared pattern for itself, which filled that cache with 38 MB that were not there.
The servers run with `GODEBUG=gcstoptheworld=1`, since a concurrent collection takes all that is allocated meanwhile for live.

## What is left

The shares [add up to more than all](../../bugs/open/full-shares-add-up-to-more-than-all.md).
