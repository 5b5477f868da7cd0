# A recovery blanked the snapshot of the plan or the alerts, and no query was answered again

**How it showed.** After one flipped bit and `--force-join`, a server with a sound store said for ever that it had not caught up with the rules.

**Found by.** The outside review of 0.2.

**Cause.** It waited for a whole snapshot in a trimmed log that no longer had one.

**Fix.** A server that has read all that the recovery kept, and has met blanks and no whole snapshot, follows the rest from an empty state. All servers decide that alike. They log that the declared queries or the rules must be declared again.

**Test.** `TestAStateStartsEmptyOnlyIfARecoveryHasBlankedItsSnapshot` in `internal/log/statelog`.

**Cost.** What only that snapshot held is lost, as the plan of the recovery says of damaged entries. A backup has it.
