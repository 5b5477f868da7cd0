# Some refused samples name nobody (open)

**How it showed.** Sums are clean without a scraped series that has `__sender__`, or that has always been dated over ten minutes ahead. So they are without the new series of a team's oversized push.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Those refusals are logged, or told only for series that are known already.

**Fix.** None yet.

**Test.** `TestATeamsOversizedPushIsNamed`, `TestATargetWhoseClockHasAlwaysBeenOverTenMinutesAheadIsNamed` and `TestAScrapedSeriesWithTheSendersLabelIsCountedOrNamed` are expected to fail.
