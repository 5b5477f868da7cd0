# A recovery had to be run again if its survivor had rebooted, and restarted before it heard of it

**How it showed.** In a recorded run, two shards waited 155 s for a second recovery. Their survivor had restarted before it heard of the first.
The recorder recovers only with `--without`, where a machine has rebooted and another is gone for good. In simulation that sequence stalls, so it is the likely cause. The run itself was not kept.
With all machines there, no second recovery was needed in 1,000 simulated runs, nor in 23 on three and four real servers whose survivors were killed before they heard.

**Found by.** A tester who checked every promise.

**Cause.** A survivor [repeats a recovery that it has missed](../replication/a-survivor-that-restarted-missed-its-recovery.md) without the absent servers only if its disk is surely not old. After a reboot it cannot know that until it has heard from them.

**Fix.** `vouch recover --yes --without` succeeds only once no log is lost any more. While it runs, it repeats a recovery that has stalled, if the plan gives up the very same. It fails if the plan differs, or after two minutes.
To have the survivor repeat it by itself has been tried, and lost acknowledged entries. A client of the HTTP API must still ask for the plan again, and repeat.

**Test.** `TestARecoveryIsGivenAgainOnlyIfItHasStalledAndGivesUpNothingMore` in `cmd/vouch`. `TestARecoveryAfterARebootGoesOnThoughItsSurvivorRestartsBeforeItHears` in `internal/log/consensus` shows that the plan stays the same.

**Cost.** The command waits for the survivors.
