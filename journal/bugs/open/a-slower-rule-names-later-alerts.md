# After a pair slows a rule, an alert that comes and goes keeps its hosts named (open)

**How it showed.** Both replicas raised a group's interval from 5 s to 10 s. From 70 to 130 s later, all 60 answers about `ALERTS` named a host, and half were refused. One run with no reload had 8 named, which was not traced.
A real pair of Prometheus 2.42 and 3.16 ran for 30 minutes, with faults and such a reload. All 162,854 clean values were one replica's own, none changed, and no answer was stale. But in the last nine quiet minutes, 185 of 263 answers about rules named a host.

**Found by.** An independent test of pairs, before [the latest fixes of results](../fixed/pairs/a-result-that-grew-counted-twice.md). It is probably new since [results are never dated](../fixed/pairs/a-rules-result-passed-for-a-dated-series.md).

**Cause.** A lane holds each series to its former interval until it has had ten longer gaps. An alert that is pending for one evaluation needs ten of its lives for that.

**Tried.** Letting an alert forget its former pace whenever it returns ended the naming after three lives. But windows that had both replicas' samples were then clean.

**Test.** `TestASlowerRuleNamesNoLaterAlert` in `internal/roster` is expected to fail.
