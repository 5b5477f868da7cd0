# One team can affect another (open)

**How it showed.** Its limit can blank another's panels, and a shared `instance` mutes `HostDead`. Revived series pass `--max-series`.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Ownership is judged for a whole producer.

**Fix.** None yet.

**Test.** None yet.
