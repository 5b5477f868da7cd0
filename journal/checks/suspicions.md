# What became of the suspicions about answers

> What became of the things about answers that were only suspected.

A review of completeness, summaries and queries left some things that were only suspected, or seen with no script. This says where each ended.

| suspicion | verdict |
| --- | --- |
| A target whose clock jumps ahead gets no sample, marker or name. | [Confirmed and fixed](../bugs/fixed/completeness/a-target-with-its-own-timestamps-was-misjudged.md). |
| One host's token can pause absence through a gateway. | [Confirmed and fixed](../bugs/fixed/ingest/one-sender-pauses-absence.md). |
| Finding a producer's common labels is quadratic. | True, and now bounded: [a series has at most 256](../bugs/fixed/completeness/series-with-many-labels.md). |
| A reload to a longer interval leaves gaps. | [Confirmed and fixed](../bugs/fixed/completeness/reload-moved-a-targets-turn.md). |
| A dead agent's `up` ends beside a prober. | [Confirmed, and open](../limits/a-dead-agent-beside-a-prober.md). |
| A long window over a gap turns clean when its producer retires. | As promised: retiring frees the later steps, whatever their windows, and no earlier one. |
| The rate of a gauge histogram differs on five servers. | [Confirmed and fixed](../bugs/fixed/completeness/rate-of-a-gauge-histogram.md). |
| `@ end()` stays at the time asked for when an instant query moves back. | As meant. It is the request's time, as in Prometheus, and the answer warns if its window passes the watermark. |
| The results cache misses a late sample of a series that is forgotten soon after. | Closed, by reading, with [the import's case](../bugs/fixed/queries/caches-outlived-an-import.md): any revision that reaches a producer's forgotten series counts for every query, however it came. |
| Rules miss a correction after an import. | Closed likewise, as they ask the same function of the roster. |
| A panic in warming or prefetching ends the server. | [Fixed](../bugs/fixed/queries/a-query-that-panicked-killed-every-server.md): both run inside an attempt, which recovers. |
| A server that is cut off serves old plan sets. | [Confirmed and fixed](../bugs/fixed/summaries/an-acknowledged-set-was-unseen.md). |
| A coarse panel also delays a rule with a long list. | Closed, by reading, with [the plain case](../bugs/fixed/alerts/a-coarse-panel-moved-instant-queries.md): no rule is moved back, in any variant. |
| `explain` differs between servers for a view over its budget. | [Confirmed and fixed](../bugs/fixed/queries/explain-through-mirrors.md). |
| A server that does not know the time certifies with `unconfirmed=allow`. | [Confirmed and fixed](../bugs/fixed/storage/an-unknown-time-was-certified.md). |
| The stacked graph draws a withheld group as zero. | [Confirmed and fixed](../bugs/fixed/operating/a-stacked-graph-drew-a-withheld-group-as-zero.md). |
| A forwarded refusal loses its header. | [Confirmed and fixed](../bugs/fixed/queries/a-forwarded-refusal-lost-its-reason.md). |
