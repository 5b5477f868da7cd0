# A limit on other series kept an OTLP export from ending the one that it left out

**How it showed.** Seed 12004264 of `TestAnUntidyFleet`. An application replaced a series just as it came to have more than its limit allows. The old series was named as absent, and its group withheld, though nothing of it was missing.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** The roster found what an export leaves out from the samples that it had taken. A series whose sample was refused would have looked left out, so an export with any refusal ended nothing.

**Fix.** It goes by the series that the export has, taken or not.

**Test.** `TestAnExportThatALimitCutsStillEndsWhatItLeavesOut` in `internal/query`, and that seed in `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** The rule is part of format 5.
