# A template could resolve its alert, or grow without bound

**How it showed.** Both were found by reading. If a query in a label's template failed for a moment, the label became the error's text, which resolved the alert and raised another. An annotation that lists the dead hosts for each of them grows with their square.

**Found by.** The outside review of 0.2.

**Cause.** Whatever a template gave was taken as it was.

**Fix.** An alert keeps its labels while their templates fail. The annotations of a rule's alerts share 16 MiB, and are cut short beyond that. Their time is still bounded only by the 2 minutes that a step may take.

**Test.** `TestTemplatesNeitherResolveAnAlertNorFailItsRule` in `internal/ruler`.
