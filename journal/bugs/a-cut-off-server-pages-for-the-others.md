# A server that is cut off pages that rules are unknown, if no alert shows that the others decide (open)

**How it showed.** One server of three could reach Alertmanager and not its peers. After 2 minutes it raised `VouchRulesUnknown`, though the other two were deciding every rule, and none was firing.

**Found by.** The outside review of 0.2.

**Cause.** It asks Alertmanager for a recent alert of the cluster's, and there was none.

**Fix.** With `--plain-notifications` it did not recognize the cluster's alerts even if there were some, and now does, by their links. The rest cannot be mended by this server. Its peers are silent and Alertmanager is empty both if they are well and if they are dead, and to keep quiet in both would lose the one page that says that all alerting has stopped. The others would have to leave a sign in Alertmanager, which stores only alerts and silences. An alert that no route expects pages somebody, and silences are the operators' own. So that sign is a rule that the operator adds and routes, as the example's `VouchWatchdog`.

**Test.** `TestAServerThatIsCutOffSeesByAnyAlertThatTheOthersDecide` and `TestAServerThatIsCutOffCannotTellQuietPeersFromDeadOnes` in `internal/ruler/notify`.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.
