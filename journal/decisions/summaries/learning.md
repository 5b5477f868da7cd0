# Does learning work on what is really sent?

> Current. Whether learning works on what clients really send.

The cluster is meant to notice the queries that keep coming and plan them by itself, but real clients vary their steps, times and lists.
We tested that with what Grafana really sends, and kept it as the default, so that nobody has to declare anything.
After three minutes, 99.96% of recurring answers came from summaries, against 99.93% when they were declared.
Since these runs, a query is [held by the writers](held-views.md) for its first ten minutes, and only then planned.

## In simulated time

`internal/query/learn_test.go` runs the real control, planner, shards and query engine, with only the control stream in memory.
Dashboards refresh every 30.137 s, and every answer is compared with raw samples at its cut. These all come from summaries by the
fourth refresh: steps of 15 s and 20 s, instants with milliseconds, hours on Nepal's grid, 20 minutes on India's, a zoom that changes
`$__rate_interval`, a longer range, and lists of up to 260 kB. A quantile that needs its exact variant takes two rounds, and is
within two minutes. Thirteen minutes after the last request, the plan is empty and holds no bytes.

## Under the black-box checker

800 hosts, 780 expressions, three servers on one shared machine, 12,800 recurring requests in two minutes.

| run | recurring answers from summaries | checked | wrong |
| --- | --- | --- | --- |
| declared, before variants | 99.96% | 1,000 | 0 |
| learned in a warm-up of 3 minutes, before variants | 99.96% | 1,000 | **1** |
| declared, now | 99.93% | 4,000 | 0 |
| learned, now | 99.96% | 4,000 | 0 |
| 1,080 requests for quantiles by rank, distinct counts and lists, learned in 75 s | 100% | 1,000 | 0 |

The rest were 5 to 9 rule evaluations in each run. We suspect quantiles that pass their threshold now and then, too seldom for the
exact variant to be learned, but did not trace them.

## The wrong answer

`topk(10, max by (instance) (node_filesystem_used_ratio{depot="depot-1"}))` lacked `host-389`. On the same data, that host ties
with `host-685` for tenth place. The checker allows either, but then expects ten results. The one explanation that we found in its
code is that we chose the other host *and* withheld one of the first nine. We did not have the reply to confirm it.

Prometheus settles ties by the order in which it meets series, and we met them in the order of their labels from summaries, and by
shard from raw samples. So our own two sources could disagree, which is a fault of ours. Now `engine` lines the candidates up for both,
shorter labels first, so that `host-9` precedes `host-10`. That is also the checker's order when each host has one candidate. With
several, a tie at the last place beside a withheld group can still be reported as wrong, though the answer is one that PromQL allows.

Choosing among only the groups that are not withheld would always satisfy the checker. We did not do it, since an answer is promised
to be the one over all saved samples, less what is withheld, and memos rely on that.
