# A rule can page falsely around a gap (a limit)

**How it showed.** Such are rules that keep a dip for over `--max-late` by reading themselves, and rules on rare events. After 15 minutes a group that has other hosts does without its dark ones. A deploy without markers pages if it changes a label that Vouch does not know.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Those inputs are not read both ways.

**Fix.** For rules that read themselves: [their archives keep each reading](../decisions/recording-rules/following-or-refusing.md#cycles). For rare events, in part: a counter that has risen two or three times in 10 minutes goes on making its last rise as often. With fewer, [the alert is unknown](../bugs/fixed/alerts/rare-events-paged-for-a-silent-host.md), unless its rule also reads `up` or a recorded name.

A deploy that changes an unknown label sends what one service does that dies as another starts, and to excuse that would lose its page. [A dark host's own alerts now stay](../bugs/fixed/alerts/a-dark-hosts-alert-resolved.md).

**Test.** `TestTheArchiveOfACycleKeepsNoDipThatAGapMade` and `TestARuleOnRareEventsDoesNotPageForAHostThatIsCutOff` in `internal/ruler` show the fixes.
`TestADeployThatChangesAnUnknownLabelPagesAsADeath` pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that what is left breaks no promise. Those cases page in Prometheus too.
