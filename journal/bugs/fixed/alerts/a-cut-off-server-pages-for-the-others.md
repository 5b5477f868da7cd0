# A server that was cut off paged that rules are unknown, if no alert showed that the others decide

**How it showed.** One server of three could reach Alertmanager and not its peers. After 2 minutes it raised `VouchRulesUnknown`, though the other two were deciding every rule, and none was firing.

**Found by.** The outside review of 0.2.

**Cause.** It asks Alertmanager for a recent alert of the cluster's, and there was none. With `--plain-notifications` it did not recognize them even if there were some, and now does, by their links.

**Fix.** The majority knows that a server is away. After 90 s it raises `VouchServerAway`, whose watermark is the sign. The cut-off server could not mend this alone: to keep quiet would lose the one page that says that all alerting has stopped.

**Cost.** A ticket for each server that is away for that long, beside the example's `VouchServerDown`.

**Test.** `TestTheOthersLeaveASignForAServerThatIsAway` in `internal/ruler`. `TestAServerThatIsCutOffSeesByAnyAlertThatTheOthersDecide` and `TestAServerThatIsCutOffCannotTellQuietPeersFromDeadOnes` in `internal/ruler/notify` have the other side, with a sign and without.
