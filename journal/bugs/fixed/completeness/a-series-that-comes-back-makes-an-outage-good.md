# A series that comes back makes good an outage from the time when it was away

**How it showed.** A machine ran a pod of some group, and later another. In between, the group's only other host was dark. That step was withheld until the second pod began. Then it was shown, as a zero under `or vector(0)`, though the host stayed named.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A producer counted as complete in a group from its first series there to its last.

**Fix.** It no longer counts between two series that are over two minutes apart, nor during such pauses of one series. Its catalog has each series' latest, and the 32 newest of the earlier ones, each once for all the series that share it.
That left the pauses beyond those, a pause of a partner in a join with `on` or `ignoring`, and any pause once the series has been back for `--max-late` or is forgotten.
A producer also remembers only 256 pauses more than it has series, so of a large pod that is most of its series, it keeps just the last one or two.
Looking those up in the raw store would take a lookup for every step of every graph that lacks anybody, since nothing shows which series has paused.
Keeping all pauses for the retention has no bound for a series that comes in bursts. Taking them all for one long pause would withhold the steps in between, wherever such series feed a group that lacks anybody.
[Forgetting a series' earlier life with its pause](../../../decisions/completeness/lifetimes.md) closed the rest.

**Test.** `TestAHostThatComesBackMakesNoOutageGood` in `internal/query/coverage`, `TestAPauseStillCountsOnceTheRosterHasForgottenIt`, `TestAPartnerThatComesBackMakesNoOutageGood`, `TestAHostIsCompleteOnlyBetweenItsPauses`, `TestWhatAnOldStepWithholdsOutlastsTheReturnOfASeries` and `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting`.

**Cost.** A catalog takes 8 bytes more for each series, and a bit for each series in each earlier pause. In format 5 a delta has two more numbers for each series that has ended or come back, and the earlier pauses with each new catalog.
