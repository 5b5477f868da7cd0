# A removed OTLP target paged as dead, and a team's export was never whole

**How it showed.** A target that left an OpenTelemetry Collector's discovery stayed `absent`, though all its series had stale markers. Each export with a team's token listed a rejected point, and the series that it left out did not end.

**Found by.** An independent tester, on real processes.

**Cause.** The gateway, and the Collector's remote write exporter, make a `target_info` of 1 even beside markers, and the lane waited for its next sample. For a team, the gateway refused its own `target_info`, which lacks the team's label, and marked the export as partial.

**Fix.** A pushed `target_info` that is late ends once all other series of its job have. The gateway leaves out in silence one that is not the team's.

**Test.** `TestATargetInfoEndsWithTheRestOfItsJob` and `TestATeamsExportIsWholeWithoutItsTargetInfo`.
