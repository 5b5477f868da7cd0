# Loading and editing rules

> Current. An edit writes and parses only what it changes, and what still follows all the rules.

## The problem

The whole platform did not start: its senders fell behind while 100,000 rules loaded. On three servers that shared four busy cores, loading 60,000 failed at the fifth file of 10,000, whose plan was not confirmed within 30 s.
Its profile had 131 core-seconds, of two of the servers:

| what | core-seconds | why |
| --- | --- | --- |
| decoding and applying the plan's set `vouch-rules` | 6.1 | Each edit sent all of the set again, and often twice, as the notifying server declared it too. |
| parsing on the server that took the files | 4.9 | It parsed each expression for the file, twice to count its selectors, and for the plan's check. One with an `offset` was parsed again at every change of the plan, even for a learned query. |
| `plan.faultless` | 4.9 | It ran the engine for each part of each rule, though those have a few dozen shapes. |
| planning the new queries | 10.3, with some of the row above | It took half of the cores, and no turns. |

## What we did

| option | outcome |
| --- | --- |
| One set for each rule file | Not built. Users see the set's name, sets are limited to 10,000, and a large set of dashboards would gain nothing. |
| **An edit has the new queries, and runs of the old ones** | Kept. It serves every set, and keeps the order. An edit was already void if its set had been written since its basis, so the runs cannot meet another list. |
| Saving each rule's count of selectors in the log | Not built. A file from an earlier release would then differ from itself, and be taken for an older one. |
| **The parser's counts go straight to the estimate of memory** | Kept. Another server, or a restarted one, parses a rule once more for that, at its first edit. |
| A new rule waits until its views are filled | Not built. In the run that passed, the server that we looked at made no exact evaluation during the load, so there was nothing to gain. |

A shape is checked once in a process. A rule keeps its shift. The set is worked out again only when rules or sets have changed. More than 256 new queries are parsed in the turns of `History`.

## What it gained

Three empty servers on four cores took 50 files of 1,000 rules, one after another, and then ten edits of a file with one rule. Each figure is one run on a busy machine.
The later build also has the other changes of those hours, such as rarer garbage collection, and we did not time ours apart.

| | loading, s | core-seconds | an edit, s | core-seconds |
| --- | --- | --- | --- | --- |
| before | 47.8 | 188 | 1.19 | 4.1 |
| after | 22.1 | 109 | 0.32 | 1.75 |
| after, on a later build, with a longer rest before the edits | 18.7 | 93 | 0.27 | 1.47 |

**With a few large files there is little gain.** The load that had failed, of 60,000 rules beside 2,000 producers, ran again on the same cores with nothing else on them, once for each build.
The old build then passed too, so its failure had needed the other work. Most of this load is filling views, and applying the samples.

| | rules ready, s | core-seconds | submissions meanwhile | over 256 ms | over 1 s |
| --- | --- | --- | --- | --- | --- |
| before | 37 | 132 | 1,048 | 12 | 0 |
| after | 40 | 116 | 1,130 | **45** | 0 |

So we have not shown that parsing in turns keeps pushes prompt. Three servers that share four cores each take all four for their own, which turns cannot mend.

## What is left

- **An edit still takes about half a core-second on each server, beside 50,000 rules.** `rule.Set` and the ledger's states are copied, twice, and the scheduler goes through every rule. Each shard goes through its views. In a profile, garbage collection was a quarter and the ledger a fifth. Nothing is parsed or sent for that, but it is not the cost of the change.
- Every server parses every expression for its plan, and a rule's owner and stand-ins parse it again to evaluate it. Those three take no turns, though only half of the cores.
- The whole platform has not been run since, so whether this was its failure is still a guess. Loading with senders a minute behind was not tried.
