# A push with only foreign series stops a vmagent (open)

**How it showed.** It is what [an earlier fix](one-foreign-series-stopped-a-vmagent.md) left. A push of which nothing may be saved gets a 403. vmagent sends such a push again, and nothing newer.

**Found by.** A developer.

**Cause.** vmagent drops a push only at 400, 409 and 415.

**Fix.** None yet. Other clients are promised the 403.

**Test.** `TestAPushWithOnlyForeignSeriesGetsAStatusAtWhichVmagentDropsIt` is expected to fail.
