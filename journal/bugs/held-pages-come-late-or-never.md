# An undecided alert pages late or never (open)

**How it showed.** A host that is further behind than a rule's window is long never pages by it. Steps in a gap, or in time that a restore may have lost, are not decided again.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. `raisedByStillness` ignores what is saved.

**Fix.** None yet.

**Test.** `TestAStepInAGapIsDecidedAgainOnceThatIsJoinedUp` in `internal/ruler` is expected to fail. So are `TestAHostThatIsFurtherBehindThanARulesWindowPages` and `TestAStepInLostTimeIsDecidedIfItsSamplesAreThere`.
