# An edit can resolve another rule's alert, or page for the past (open)

**How it showed.** That takes namesakes among rules or groups, or a shorter interval.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. A rule is known by its place, and a new one catches up from the old one's last step.

**Fix.** None yet.

**Test.** None yet.
