# `vouch drop` overlooked alerts on series that are yet to come

**How it showed.** `vouch drop '{job="payments"}'` needed no `--yes`, though an alert read a counter of that job which did not exist yet. The alert never fired.

**Found by.** Independent tests of the operator's tools.

**Cause.** `usage.Effect` thought of future series only if the drop named a metric, and a reader had just that name.

**Fix.** A reader is listed unless it is certain that no series can match both it and the drop.

**Test.** `TestWhatADropChanges` in `internal/server/usage`.

**Cost.** A drop by a label alone lists every reader that does not exclude that label, after those that change today.
