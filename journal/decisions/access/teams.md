# Teams are selectors, and not tenants

> Current. Sharing a cluster by rewriting queries, and routes that refuse teams unless they know of them.

There was one read token, which saw everything, and loading a rule took the token that could delete all data. Nothing could cap a team.

| option | why, or why not |
| --- | --- |
| tenants in the storage, as in Mimir | It would touch every format. One collector scrapes many teams' pods, and one kube-state-metrics describes them all, so a sample's team is in its labels anyway |
| a filter beneath the engine | Summaries and cached results are by a query's text. Each would need the team in its key, and one that was forgotten would leak |
| **rewriting the query's text** | Chosen. Plans, summaries, caches and certificates know nothing of teams. It adds 0.2 µs to a panel (`BenchmarkAPanel`) |

We first meant to print the parsed query. But printing loses fractions of a millisecond and some quotes, so the matchers are inserted into the text. The result is parsed again and checked, and safety rests on that check alone.

## Safe by construction

A further claim in a read token would have been ignored by a forgotten route, and by every older gateway. So a team's tokens have roles of their own, which nothing accepts unless it names them.
A test takes the router's own table, and fails for a route that is open to teams and has no probe.

These needed more than the rewriting:

- **`info()`** reads `target_info` without a selector, and a matcher in its second argument changes which labels it adds. It is refused.
- **A template's `query`** runs long after the rule was loaded, so each rule keeps its team's selector.
- **A rule's results** could be in another team's name, or in nobody's after a `sum`. Equalities are stamped on. For a pattern, a small analysis proves that the label survives.
- **Overlapping selectors** would let `{team="a"}` write into `{namespace="b"}`, and use up its limit. Teams must be provably apart, which rules out a team that spans others.
- **A forwarded request** arrives under the server's certificate, so the team goes along in a header. That header is also useful by itself.

## Limits

Series are counted from the catalogs and refused in the shards, as for [a full server](../ingest/full-servers.md). A ban alone would have let one push of any size through, so a tick carries the room that is left.
Dividing that among the shards would be exact in total, but would refuse a team's large producer while the team has room.

Samples are limited at the gateway, with a 503. Refusing them in the shard would cover every sender, but would lose them, and would cost each known series a check.
The gateway checks a piece's labels once, and then knows it by its fingerprint.

One line for all of a team's queries would have let two slow ones hold up its dashboards. So a query moves to a second line when it asks for raw samples.

## A noisy team

`go test ./tools/e2e -run - -bench NoisyTeam -benchtime 1x` times one team's panel through a gateway, 100 times a second. The other team then leaks up to 20,000 series a second, and has 64 clients ask costly queries that never recur.
One server, the gateway and the clients shared ten cores of a quiet machine. These are the ranges of six runs.

| the noisy one | p99 in calm, ms | with noise | its queries, a second |
| --- | --- | --- | --- |
| is no team | 1.8 to 2.3 | 7.8 to 9.0 | 26 to 28 |
| is a team with no limits | 1.7 to 2.4 | 7.8 to 8.9 | 15 to 16 |
| has `--max-series` and `--max-exact-samples` | 1.7 to 2.1 | 7.4 to 8.8 | 14 to 15 |

None of the quiet team's samples was refused, and all its answers were right and from summaries. **But the aim was that its p99 at most doubles, and it rose four times.**

As all three rows were alike, we blamed the leak, or the garbage of the benchmark's own process. Both guesses were wrong. These runs are of a later build, with that process's collector held off,
on a machine whose cores were at times taken by others. The p99 in calm is in brackets.

| noise | as no team, ms | as a team with no limits | with limits |
| --- | --- | --- | --- |
| both, three times | 31 (1.5), 15 (4.4), 46 (5.9) | 14 (1.5), 9.3 (4.8), 29 (5.6) | 12 (1.5), 8.4 (4.7), 34 (5.9) |
| the leak alone | | 4.8 (2.6) | 4.7 (3.1) |
| the flood alone | 26 (2.8) | 8.2 (2.3) | |
| both, asked without the gateway | | 7.5 (2.2) | 6.4 (2.2) |

So a leak at most doubles the p99, and the flood does the rest. A team's own line halves that harm, though only one of its queries runs at a time. `GOGC=800` gave 8.2 (3.2), so we ruled collection out, wrongly.
The limit on raw samples never refused, since the team had saved up a minute of it.

A profile on 13 quiet cores showed it: one query at a time made 1.2 GB of garbage a second, and the collector took 28% of the server's CPU. 94% of that garbage was from Prometheus's `quantile_over_time`.
Mending that function would have passed the benchmark and left every other costly query as it was. So a flooding team's place now rests after each query, in these runs for nine times as long as that took.

| a flood begins | p99 in calm, ms | with noise | its queries, a second | |
| --- | --- | --- | --- | --- |
| never | 1.24 | 3.64 | 22 | |
| after any backlog of 0.5 s | 1.03 | 1.21 | 4.6 | It would slow an ordinary dashboard tenfold |
| after any backlog of 3 s | 1.47 | 1.46 | 5.9 | Rests would keep up the backlog of a team that uses over a tenth of its place, for ever |

The design that was kept asks for eight queries waiting for 3 s, and for new ones that still come, so one dashboard never rests. After each 50 s it runs at full speed for 10 s, in which a team that uses up to half of its place recovers.
These runs of it were made in turn with the build before. The p99 in calm is in brackets, and none of the quiet team's samples was refused.

| | p99 with noise, ms |
| --- | --- |
| no rests | 2.39 (1.25), 3.72 (0.92) |
| rests of nine times | 2.15 (0.86), 2.44 (0.97), 1.23 (0.96) |
| the same, for a team with limits | 1.04 (0.89) |

**Two of those four runs still missed the aim,** at 2.5 times. Most of their slow panels came at multiples of 100 ms, which is when the server starts its collections. So a rest is now 19 times as long as its query. On a quiet machine of 32 cores that did no better: 6.19 (1.92), 5.73 (1.65) and 6.59 (1.86), or 3.2 to 3.5 times. Those runs were not profiled.
