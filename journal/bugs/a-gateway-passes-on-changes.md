# A gateway without credentials passes on changes of rules, drops and retirements (open)

**How it showed.** Grafana lets any viewer send those. Use tokens.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Only deletions are refused.

**Fix.** None yet.

**Test.** None yet.
