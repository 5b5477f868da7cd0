# A series that comes back makes good an outage from the time when it was away (open)

**How it showed.** A machine ran a pod of some group, and later another. In between, the group's only other host was dark. That step was withheld until the second pod began. Then it was shown, as a zero under `or vector(0)`, though the host stayed named.

**Cause.** A producer counted as complete in a group from its first series there to its last.

**Fix.** It no longer counts between two series that are over two minutes apart. What is left is one series that ends and comes back with the same labels, since a catalog has only its first and its last time.
The roster knows such pauses only for as long as it takes late samples, and does not publish them. Looking them up in the raw store would take a lookup for every step of every graph that lacks anybody, since nothing shows which series has paused.
A full fix would keep the pauses for the retention, and send them with the catalogs.

**Test.** `TestAHostThatComesBackMakesNoOutageGood` in `internal/query/coverage`, of which the part with the same labels is expected to fail, and `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting`.
