# A fleet that was catching up lost its turns just as they sufficed

**How it showed.** In simulated time, 600 hosts that were a second from the cluster took 2:47 to send a minute's backlog. The test had asked for 2 minutes, and its limit had been raised to fit.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A gateway's turns for backlogs double while their line lasts, and went back to 40 as soon as it was empty. It is empty just when all senders are under way, so they queued up again and fell behind until the turns had doubled as often once more.

**Fix.** An empty line takes back only the doublings that are not in use. It never adds one. The same fleet now takes 1:43.

**Test.** `TestAFleetCatchesUpThoughItsUsualPushesNeedMoreThanTheTurns`, with its first limit.
