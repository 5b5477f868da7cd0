# Some spellings of a rule did not page for a dead host

**How it showed.** `load > 50 or up == 0` turned unknown when an overloaded host died, though the other order fired. `VouchBackupOverdue` paged 15 minutes late so.
`{__name__=~"up|probe_success"} == 0` never paged for a silent host.

**Found by.** Independent tests on real processes.

**Cause.** Readings were compared by their results' full labels. One had `load{instance="a"}` and the other `up{instance="a"}`, which are the same alert. And only a selector with the exact name `up` got zeros.

**Fix.** `decide.View` compares results without their metric's name, unless a template of the rule's labels may read that. A reading splits each selector that can match `up` into that metric and the rest, and treats each as it would alone.

**Test.** `TestSpellingsAboutADeadHostPageAlike` in `internal/ruler`, and `TestLabelsThatMayReadTheName`.

**Cost.** A rule whose selector has no name now sees the zeros too, as in Prometheus.
