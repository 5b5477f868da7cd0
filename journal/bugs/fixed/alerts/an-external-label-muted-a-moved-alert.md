# An external label muted a moved alert

**How it showed.** `load > count by (instance) (cpu)` fired in Prometheus and never in Vouch, where only its left side has the label.

**Found by.** An independent test of the manual.

**Cause.** `vouch check` did not look at how vectors match.

**Fix.** It follows each external label through both sides, and through recorded names, and names the query. The query itself still has to be changed.

**Test.** `TestAMatchThatAnExternalLabelWouldBreakIsReported`.
