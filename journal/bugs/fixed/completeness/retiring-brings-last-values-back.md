# Retiring a dead host brought its last values back

**How it showed.** Two of four hosts died, and `sum(up) < 3` paged. They were retired within five minutes. The page resolved, the sum was a clean 4, and it paged again when the lookback was over.

**Found by.** An independent test of alerts.

**Cause.** Retiring ends series without a marker. It also closes their absence, from which rules had their zeros.

**Fix.** From format 9, a series that is retired within five minutes of its last sample gets a stale marker, whether an operator or `--retire-after` retires it. A backlog that reaches the marker's time has it deleted again, or it would hide a value in a clean answer.

**What failed.** Setting the producer's newest sample back after that deletion gave a wrong value in the simulation's seed 770088, since reads at earlier positions rest on that time never falling. So a certificate gives the marker's time until the backlog passes it.

**Cost.** That deletion ends the cuts over the marker's time. A `lookback_delta` of over five minutes can still find the last value of a series that was retired later than that.

**Test.** `TestRetiringDeadHostsResolvesNoPageForTooFew` in `internal/ruler`, and the script `lapsing/retiring.txt` in `internal/roster`.
`TestWaysOffTheRoster` and two trials of `TestTheInterface` had pinned the value that came back. The simulation's oracle now allows these markers, their deletion, and the end of a cut by that. Prometheus's suite needs last values to stay, and so retires as format 8 does.
