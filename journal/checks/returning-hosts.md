# Checks for returning hosts, and a second rush

> Three checks, written before backlogs and undeclared panels are rebuilt, and what they do not see.

The bad day fails when a region's backlog comes in. The plan was to add a returning host to the summaries once, [in place of the repairs of the time](../decisions/summaries/a-backlogs-way.md).
Its risks are a host that counts twice or not at all, and an absence that never ends. The other seeds ask every 4 s, so they meet the end of an absence only by luck.
`summarizer-kill` kills a writer in a backlog, but nobody flaps there, and no collector is away.

## `TestReturns`, in `tools/sim`

Fourteen hosts are in depots of 10, 3 and 1. Three times, one host or also a depot goes dark, and returns in pieces of 4 to 16 samples, or from a spool. Some flap.
A server is killed at random, in a repair, or as it shows that an absence has ended, or all are killed together.
While a named host is sending, one server is asked at every new cut, and the answer is held to the oracle and to the exact one.
Once an absence ends, the cut before is asked for again on every server that has reached it. When the links have been sound for 53 s, nobody may be named.

| run | result |
| --- | --- |
| the 8 seeds of CI | They pass, with 126 ends between two summary answers at most 1 s apart, 78 flaps and 26 kills. |
| 40 more, from 1000 | They pass, with 405 such ends, and 400 answers that show part of a named host's backlog. |
| `return-counted-twice` | 8 of 8 seeds fail. |
| `return-left-out`, which is the plan without its overlay | 8 of 8 seeds fail. |
| with [catching up](../decisions/summaries/catching-up.md), 240 seeds in three runs | They pass. An earlier 80 had found a real double count. |
| `shown-host-spared` | 7 of 13 seeds fail. With 8 seeds it had once passed, so CI now plays 13. |
| `catching-up-for-too-long` | 1 of 13 seeds fails. None did until a quarter of the returns had no round for 3 minutes. |

A seed takes about 3 s of a core, and 16 under the race detector. The simulation has no single writer and no orders: every replica computes, and copies from the others.
The oracle excuses `catching_up` for 30 s after a backlog's samples, and only in an answer whose cut allows it.

## `returns`, in the fault suite

A depot, a lone pusher and part of the bulk fleet go dark, flap and return. Each server is killed once: after the first pieces, just before the rest, and as most return.
One run passed in 163 s, with 4,994 answers checked: 2,511 named somebody, and 1,980 withheld a group. With `return-counted-twice`, it failed 624 times by `cut`.
It demands right answers and recovery, and no speed. It is in `-short`.
At first no answer there named anybody as catching up, since the bulk fleet was only asked with `min_coverage=0`. Now about 80 do, and 7 of those are held to arithmetic.

## `rush.yaml`

It was written without a look at how the new design would fare. Its 2,000 dashboards have steps from 2 s to 3 minutes, mostly off the 15 s grid, and have offsets, joins, subqueries and lists of hosts.
`teams.py SEED | rush.py` gives the same rush in another company. Its first 80 s were played at `--scale 0.02` on one server, with `--ruler` and 8 minutes of history.
All 120 checked answers were right, and all 307 refusals were excused by the dark hosts. That shows only that it runs: so small a copy does not collapse.
