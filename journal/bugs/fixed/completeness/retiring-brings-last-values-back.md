# Retiring a dead host brought its last values back

**How it showed.** Two of four hosts died, and `sum(up) < 3` paged. They were retired within five minutes. The page resolved, the sum was a clean 4, and it paged again when the lookback was over.

**Found by.** An independent test of alerts.

**Cause.** Retiring ends series without a marker. It also closes their absence, from which rules had their zeros.

**Fix.** From format 9, a series that is retired within five minutes of its last sample gets a stale marker, whether an operator or `--retire-after` retires it. A backlog that reaches the marker's time has it deleted again, or it would hide a value in a clean answer.

**What failed.** Setting the producer's newest sample back after that deletion gave a wrong value in the simulation's seed 770088, since reads at earlier positions rest on that time never falling. So a certificate gives the marker's time until the backlog passes it.

**Cost.** That deletion ends the cuts over the marker's time. A `lookback_delta` of over five minutes can still find the last value of a series that was retired later than that.

**Test.** `TestRetiringDeadHostsResolvesNoPageForTooFew` in `internal/ruler`, and the script `lapsing/retiring.txt` in `internal/roster`.
`TestWaysOffTheRoster` and two trials of `TestTheInterface` had pinned the value that came back. The simulation's oracle now allows these markers, their deletion, and the end of a cut by that. Prometheus's suite needs last values to stay, and so retires as format 8 does.

**A bug of the fix.** An independent test found three ways in which a marker outlived the backlog, so that answers were empty, and mostly clean, for up to an interval.
A series that was on time at its retirement had its marker at another time than the one that was looked at. A second retirement forgot the first. And a backlog from another sender withdrew nothing.
Each lane now remembers the last 64 times of such markers. Anybody's value withdraws one that lies within a step after it, or between it and the value one step before. `lapsing/retiring.txt` has all three.

The same test found that the simulation's oracle had become too lenient. It now demands that a refuted marker goes, allows that only for a value within a step of it, and excuses only the cuts of queries that select its series and reach its time.

**What is left.** The oracle knows a series' step only between two bounds, and demands nothing between them. It still excuses a cut whose windows all begin after the marker.
Where a host was retired while on time, its other series stay clean and empty until their own part of the backlog has come.
The default seeds do not catch the three ways, even with the stricter oracle. Two of the first 400 fail, with the repair and without: 348 has a second marker after a first, and in 375 a certificate gives a time 22 ms after its host's newest sample. Neither was traced.
