# An OTLP point without a value was saved as 0, and a second export in a body was dropped

**How it showed.** Both got a 200.

**Found by.** The outside review of 0.2.

**Cause.** The library takes a missing value for 0, and stops reading JSON after the first value.

**Fix.** Such a point is refused by name, unless it says that nothing was recorded. A JSON body with text after its export is refused whole.

**Test.** `TestABadOTLPPointIsNamedAndCostsNoOther` and `TestASecondExportInOneBodyIsNotDroppedInSilence` in `internal/collector/receive`.
