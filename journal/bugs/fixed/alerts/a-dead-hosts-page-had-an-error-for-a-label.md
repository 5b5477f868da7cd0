# A dead host's page had an error for a label

**How it showed.** `up == 0` took its `team` from a template's query on the host's own series. The page had the text of a refusal there, so no route matched. Later it resolved, and paged again.

**Found by.** Independent tests on real processes.

**Cause.** The query was withheld for lack of the very host that the page was about.

**Fix.** If a query for a new alert's labels is refused, they are expanded again with `min_coverage=0`. An alert that exists keeps its labels, as before. Annotations still show the refusal, since a partial sum there would pass for the whole.

**Test.** `TestAFailedHostsPageTakesItsLabelFromThatHostsSeries`.
