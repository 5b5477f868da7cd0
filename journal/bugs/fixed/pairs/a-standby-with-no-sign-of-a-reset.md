# A standby with no sign of a reset was hidden

**How it showed.** The leader saw a reset and then stopped. The standby had been away, and saw no fall. Its scrapes stayed hidden and named, for up to `--max-ahead` and an interval.

**Found by.** Reading, while fixing [a missed reset](pair-hid-a-counter-after-a-missed-reset.md).

**Cause.** The standby's values are above the leader's last. So are those of a replica whose clock is fast, and which has that reset ahead. A turn in such doubt was dropped for good.

**Fix.** It is offered again once its lane has gone on for that long without a fall, and fills the named time. Until then the time is named. Checkpoints keep such turns.

**Tried.** Admitting falls at the second offer faked a reset.

**Test.** `TestAStandbyThatHasNoSignOfAResetCanTakeOver`.
