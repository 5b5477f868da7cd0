# A stopped copy with external labels withheld a recorded name

**How it showed.** A Prometheus with `site: north` had a rule by `instance`, as had Vouch. A collector took over, and Prometheus was stopped. `avg` of the name was withheld for five minutes, for good, and `VouchRulesUnknown` paged.

**Found by.** An independent test of the guide to moving over.

**Cause.** [The earlier fix](a-stopped-copy-withheld-a-recorded-name.md) excused a missing sent series only if a result had exactly its labels. A real copy has the external labels too. So answers left it out, and yet it counted against coverage.

**Fix.** A sure copy, whose sender has sent the rule's inputs too, is excused wherever its result stands. One that only may be a copy still counts, since an alert may turn on it.

**Cost.** One look at the rosters for each set of added labels, while copies are missing.

**Test.** `TestAStoppedCopyWithExternalLabelsWithholdsNothing` in `internal/ruler`.
