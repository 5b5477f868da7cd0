# Two simulated runs fail since retiring marks series stale (open)

**How it showed.** Of the first 400 seeds, 348 has a stale marker after another. In 375 a certificate says that a named host is in up to 22 ms after its newest sample. Both have wrong clocks. Neither oracle's complaint is of a value, but each ends its run.

**Found by.** The simulation, during the repair of [retiring](../fixed/completeness/retiring-brings-last-values-back.md). Both seeds pass on `ee3eb201`, where their runs may differ.

**Cause.** Not traced. The markers of retirements are the likeliest.

**Fix.** None has been tried.

**Test.** `TestARetirementLeavesNoStrayMarkerOrTime` in `tools/sim` is expected to fail.
