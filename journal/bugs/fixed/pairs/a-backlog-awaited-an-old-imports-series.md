# After an import, a backlog was hidden for eight seconds

**How it showed.** A host's history had ended two days before, with a metric that it no longer had. Its sender began with a backlog, and an answer just after the last acknowledgement had none of that. The host was named meanwhile.

**Found by.** An independent test of the operator's tools.

**Cause.** The sender's first turn waited for the import's metric, as for a piece of a scrape that the last owner had had. And it passed for short of a series that a rival still has.

**Fix.** An import that ended over 15 minutes before a scrape says nothing of what that should have. This is behind the gate `ImportedHistory`.

**Cost.** None. Within those 15 minutes the first turn waits as before.

**Test.** `TestABacklogAwaitsNoSeriesOfAnImportThatEndedLongBefore` in `internal/cli/importer`.
