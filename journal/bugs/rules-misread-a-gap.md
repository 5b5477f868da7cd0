# A rule can page falsely around a gap (open)

**How it showed.** Such are rules that keep a dip for over `--max-late` by reading themselves, and rules on rare events. After 15 minutes rules do without dark hosts. A deploy without markers pages if it changes a label that Vouch does not know.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Those inputs are not read both ways.

**Fix.** None yet.

**Test.** `TestTheArchiveOfACycleKeepsNoDipThatAGapMade` in `internal/ruler` is expected to fail. So are `TestADeployThatChangesAnUnknownLabelPagesNobody` and `TestAnAlertOfADarkHostOutlastsAQuarterOfAnHour`.
`TestARuleOnRareEventsDoesNotPageForAHostThatIsCutOff` is expected to fail.
