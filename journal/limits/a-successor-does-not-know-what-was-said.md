# A server does not know all that the one before it has sent (a limit)

**How it showed.** If servers were restarted with new external labels or relabelling, alerts under the old labels fired for up to an hour. And if a server dies between a post and its next heartbeat, the next one shows a short episode again.

**Found by.** Reading the code.

**Cause.** The log had positions, and not the labels that were sent. A receipt can only follow its post.

**Fix.** For the labels: each server writes its external labels and relabelling in the log. When an alert ends, it is also resolved under each such set of the last hour.
Asking Alertmanager what it holds was the other way, but that cannot tell this cluster's alerts from another's.

**What is left.** A server that dies just before a post leaves the same log as one that dies just after it, and Alertmanager lists no alert that has ended. So the successor must repeat the episode, or risk losing it.

**Cost.** A few hundred bytes in the log every five minutes. Servers whose labels differ post each resolution once for each set.

**Tests.** `TestARestartWithNewLabelsEndsAlertsUnderTheirOldOnes`. `TestAServerThatDiesBeforeItsReceiptHasItsEpisodeSentAgain` pins the limit.

**A bug of that fix.** Every ending was sent under the former labels for an hour, which resolved the pages of another cluster that had kept them. An independent test found that. Now only episodes from before the server's start are. `TestAnEpisodeAfterARestartEndsNothingUnderTheOldLabels` shows it.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. A post and its receipt cannot be one atomic step.
