# One team can affect another (open)

**How it showed.** Its rules can page or record as another, hide the cluster's series, or outlive a narrowed selector. Its limit can blank another's panels, and a shared `instance` mutes `HostDead`. Revived series pass `--max-series`. Help texts are shared.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Ownership is judged by syntax, by an old policy, or for a whole producer.

**Fix.** None yet.

**Test.** None yet.
