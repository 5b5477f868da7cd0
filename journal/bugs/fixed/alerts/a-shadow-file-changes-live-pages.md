# A file in the shadow raised and resolved live pages

**How it showed.** An edited copy of a live file was loaded with `--shadow`. Its recording rule took the live one's place, so one live alert paged and another resolved. By reading, its alerts could also mute or raise a live rule on `ALERTS`.

**Found by.** An independent test of alerts.

**Cause.** Only the notifications of a file were in the shadow. Of two rules that record one series, the order of their files decided.

**Fix.**

- A load into the shadow is refused if it records a live rule's series in another way, edits a live file's recording rules, or changes what any live rule reads.
- A live file is never refused for a shadow. So a rule in the shadow records nothing while a live one can have the same series, and its `health` says so. That also mends what is already loaded.
- Only clients, and the alerting rules in the shadow, see its `ALERTS`.

To give the shadow names of its own was not built: every rule there would be rewritten, and `vouch rules` would show names that no query has. Nor are its new names hidden from live rules. Files leave the shadow one by one, and a live alert would lose its input in silence.

**Cost.** A load into the shadow builds two more books of rules. A copy that edits a recording rule must rename it. A live selector that takes any name still counts the shadow's new names.

**Test.** `TestAFileInTheShadowChangesNoLiveAlert`, `TestTheShadowTakesNoFileThatWouldChangeWhatIsLive` and `TestOnlyClientsAndTheShadowSeeTheAlertsOfTheShadow` in `internal/ruler`.
