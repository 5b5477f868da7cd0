# With two sets of Alertmanagers, a page was lost or repeated

**How it showed.** While discovery listed no Alertmanager of one set, an alert for that set fired and ended, and never paged. And while one set was down, each restart of a server paged the other again.

**Found by.** Independent tests on real processes.

**Cause.** The log had only the slowest destination's receipts, and a destination existed only while it had an address.

**Fix.** Destinations come from the configuration, and the log has the receipts of each.

**Cost.** A field in heartbeats and in the ledger, only with several destinations. `vouch status` warns for as long as a set stays empty.

**Tests.** `TestADestinationThatDiscoveryHasEmptiedIsStillOwed` and `TestADestinationThatIsDownMakesNoOtherPageTwice`.
