# A series that comes back makes good an outage from the time when it was away (open)

**How it showed.** A machine ran a pod of some group, and later another. In between, the group's only other host was dark. That step was withheld until the second pod began. Then it was shown, as a zero under `or vector(0)`, though the host stayed named.

**Cause.** A producer counted as complete in a group from its first series there to its last.

**Fix.** It no longer counts between two series that are over two minutes apart, nor during the latest such pause of one series, which its catalog now has.
What is left is the earlier pauses of that series, a pause of a partner in a join with `on` or `ignoring`, and any pause once the series has been back for `--max-late` or is forgotten.
Looking those up in the raw store would take a lookup for every step of every graph that lacks anybody, since nothing shows which series has paused.
Keeping all pauses for the retention has no bound for a series that comes in bursts, and a list of them would have to be kept for each cut, where one pause rides on the differences that are kept anyway.

**Test.** `TestAHostThatComesBackMakesNoOutageGood` in `internal/query/coverage`, of which the part with two pauses is expected to fail, `TestWhatAnOldStepWithholdsOutlastsTheReturnOfASeries` and `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting`.

**Cost.** A catalog takes 8 bytes more for each series. In format 5 a delta has two more numbers for each series that has ended or come back.
