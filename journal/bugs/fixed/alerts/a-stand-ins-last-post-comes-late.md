# A stand-in's last post can reach Alertmanager after a newer one

**How it showed.** By reading, and in simulated time. Two servers were notifying, since the first had been mute. A post of the second was held up for 5 s, in which the first got through again and said that the alert had ended. The second stopped standing in, so its old word was the last until the next resend, up to 30 s later.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Alertmanager orders an alert's updates by when they arrive, and a post that is under way cannot be recalled. [Only one that fails counts as hung](old-posts-reached-alertmanager-last.md).

**Fix.** In part: a server begins to stand in with an empty post, so one outage no longer does this. It takes a second, short one just as the first ends. Until it is answered, a post that is held up looks like one to a slow Alertmanager. To give it up sooner would lose that one's pages. To send everything afresh after each slow post would fill its queue and make them late.

**Closed** by [the outbox](../../../decisions/alerts/outbox.md). When a post returns, its server corrects what has changed meanwhile. That leaves one round trip.

**Test.** `TestAPostThatIsHeldUpBrieflyIsNotTheLastWord` in `internal/ruler/notify`.
