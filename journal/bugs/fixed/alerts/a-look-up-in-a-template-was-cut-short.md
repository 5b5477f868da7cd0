# A template that looked its host up in a query was cut short when many alerts fired

**How it showed.** A label `team` went through 3,000 series for the one of its host. Among 500 results it became "…", so the page would have gone to the wrong team. Version 0.2 and Prometheus give it whole.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [The bound on a template's rounds](a-template-could-run-for-ever.md) shrinks as the rule's results grow, and took no account of what its queries return.

**Fix.** A template may also go three times through the largest result of its queries. A loop over a result inside another is still cut short.

**Test.** `TestATemplateMayGoThroughWhatItsQueriesReturn` in `internal/ruler`.

**Cost.** A pass takes half as long as the query did, or a little longer than it with a comparison in each round. The query is asked for each alert, as in Prometheus: 5,000 alerts that each list 5,000 series take a minute for each step, and would take 46 s without the list.
