# A server does not know all that the one before it has sent (open)

**How it shows.** If servers are restarted with new external labels or relabelling, alerts under the old labels fire for up to an hour. And if a server dies between a post and its next heartbeat, the next one shows a short episode again.

**Found by.** Reading the code.

**Cause.** The log has positions, and not the labels that were sent. A receipt can only follow its post.

**Fix.** None yet. The successor could ask Alertmanager what it holds, but would have to tell this cluster's alerts from another's without the old external labels.

**Tests.** `TestARestartWithNewLabelsEndsAlertsUnderTheirOldOnes` and `TestAServerThatDiesBeforeItsReceiptRepeatsNoEpisode`.
