# A page can be lost on its way to Alertmanager (open)

**How it showed.** One that gets a 400 counts as sent, and a 413 blocks the others. So is one lost whose Alertmanagers discovery has emptied, or that a short outage cuts below `group_wait`.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Receipts are kept for posts, and not for each episode and destination. Only episodes over 15 s late are prolonged.

**Fix.** None yet.

**Test.** None yet.
