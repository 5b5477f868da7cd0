# The `up` of a dead agent is 0 for only five minutes if somebody else pushes for its host (a limit)

**How it showed.** A host's agent pushed, and died. A prober went on sending under the same `instance`. Rules saw the agent's `up` as 0 for under five minutes, and then not at all. So `up == 0` resolves, and with `for: 5m` never fires.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A pushed series ends once its producer has carried on without it for five minutes, and `up` is no exception. A dead collector's series wait, since the collector's own silence is known.

**At first.** None. A Prometheus that restarts without one of a host's jobs writes no stale markers, and its requests are then just those of this case. Keeping the `up` in both
[paged for a removed target, and named its host, without end](../bugs/fixed/completeness/removed-failing-target.md), and would break the promise that such a series ends after five minutes.

**Why it stays.** A silent target now [lapses only if its own sender carries on](../decisions/completeness/ending-on-proof.md), which a gateway tells by the requests' origin. Behind one proxy, two senders can have the same.
External labels and hosts' tokens already tell them apart. A token's ID would add little, since senders share the one write token.

**Fix.** In part. A push now also carries a hash of its `User-Agent`, and an `up` does not lapse for one that another program sent beside it. That is no part of the origin, since one sender would then pass for two while gateways are upgraded.
A sender that is upgraded takes its silent targets along, and an `up` that begins afterwards, or [just before](../bugs/fixed/alerts/an-overlapped-upgrade-paged-for-good.md), may be of any program. Two senders with one address and one `User-Agent` still send what one does that drops a job, and that job is promised to end.

**Cost.** Two or three bytes in a pushed batch. If one of two programs at an address is removed without markers, its targets page until they are retired, as they do from two addresses.

**Test.** `TestADeadAgentPagesBesideAProberThatIsAnotherProgram` shows the fix. `TestADeadAgentBesideAProberEndsBeforeFiveMinutesAreOver` pins the limit. `TestASilentTargetLapsesOnlyIfItsOwnSenderCarriesOn`. `TestAnAgentThatDiesBehindAProbersProxyEndsLikeADroppedJob` has the twins, and `TestADeadAgentsUpIsZeroForFiveMinutesBesideAProber` what rules see.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. With one address and program, it is the same bytes as a removed job.
