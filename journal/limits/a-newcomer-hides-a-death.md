# A host that dies as another of its kind is added pages nobody (a limit)

**How it showed.** A host was added, and a minute later another with the same jobs and labels died. `up == 0` stayed quiet. Answers named the dead one.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Any silent producer can be replaced by a newcomer of its kind.

**Fix.** In part: after two minutes, the ticket `VouchHostsReplaced` lists such machines. It is no page, since every rollout without sign-offs raises it. Take a machine that a rollout switches off a minute after its successor has started, and one that loses power a minute after another was added. Both send the same requests at the same times, and then nothing. Paging for both pages for every machine of every such rollout, until it is retired a day later. Answers name both. A target that some scraper's discovery still has pages by its own `up` of 0, whoever was added.

We tried paging for a collector's host unless it had signed off, and undid that before any release. Neither the packages nor the chart run collectors with `--sign-off`, and they cannot, since a host that is rebooted and never comes back must page. So each machine of a rolling replacement paged as dead.

**Test.** `TestAHostThatDiesBesideANewcomerIsNamedAndPagesNobody` pins the limit. `TestADeathBesideANewcomerSendsWhatARolloutDoes` in `internal/ruler` plays both worlds, and compares their bytes. `TestWhoPagesThoughAnotherHasJustStarted` shows which newcomers excuse a silence.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Its twin holds with a rollout. Answers name the host.

**Since.** A collector now [says when it stops in order](../bugs/fixed/completeness/a-collector-stopped-without-a-word.md). So this stands only for pushers, pods, collectors before 0.7, and a machine that is shut down in order.
