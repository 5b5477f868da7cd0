# Dashboards were planned with texts that Grafana does not send

**How it showed.** `vouch plan apply` declared queries that nobody asks, so the real ones read raw samples until they were learned. `sum by (${labels:csv})` was skipped as a mistake.

**Found by.** An independent review of the promises.

**Cause.** A variable was turned into one text before any query was looked at. So a reference's format, a repeated panel and ad hoc filters had no effect.
An interval's "auto" was taken for the panel's step, where it is a thirtieth of the range. Custom options were read only if they had been saved twice, and a shared dashboard's constants not at all.

**Fix.** A variable is a selection, which each reference writes in its own format. A panel, row or tab that repeats is planned for each value.
If it repeats over "All" of a query whose values are not in the file, it is listed as skipped until `--var` gives them.

**Test.** `TestAReferenceIsWrittenAsGrafanaWritesIt` and `TestEachCopyOfARepeatedPanelIsPlanned`. Their texts follow Grafana's sources, and were not compared with a running Grafana. `TestVariables` had pinned the wrong "auto".

**Cost.** Dashboards with repeated panels declare more queries.
