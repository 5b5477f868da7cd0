# A file in the shadow raises and resolves live pages (open)

**How it showed.** An edited copy of a live file was loaded with `--shadow`. Its recording rule took the live one's place, so one live alert paged and another resolved.

**Found by.** An independent test of alerts.

**Cause.** Only a file's alerts are in the shadow. Of two rules that record one series, the order of their files decides.

**Fix.** None has been tried. Such a file must be refused, or its results kept from live rules. The test loads it past the checks, so a refusal needs a test of its own.

**Test.** `TestAFileInTheShadowChangesNoLiveAlert` in `internal/ruler` is expected to fail.
