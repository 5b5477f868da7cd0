# Vouch's own trouble can page for healthy hosts (open)

**How it showed.** A frozen shard, an outage, a dead gateway, a team's limit or a restore does that.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Four places decide whose silence counts, and each heeds other excuses.

**Fix.** None yet.

**Test.** None yet.
