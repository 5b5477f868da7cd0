# A recovery must be run again if its survivor has rebooted, and restarts before it hears of it (open)

**How it showed.** In a recorded run, two shards waited 155 s for a second recovery. Their survivor had restarted before it heard of the first.
The recorder recovers only with `--without`, where a machine has rebooted and another is gone for good. In simulation that sequence stalls, so it is the likely cause. The run itself was not kept.
With all machines there, no second recovery was needed in 1,000 simulated runs, nor in 23 on three and four real servers whose survivors were killed before they heard.

**Found by.** A tester who checked every promise.

**Cause.** A survivor [repeats a recovery that it has missed](a-survivor-that-restarted-missed-its-recovery.md) without the absent servers only if its disk is surely not old. After a reboot it cannot know that until it has heard from them.

**Fix.** None. Repeating it regardless has been tried, and lost acknowledged entries. The disk would have to say which process wrote to it last, which was not tried.
Run the same command again, as the survivor logs. Nothing more is lost.

**Test.** `TestARecoveryAfterARebootGoesOnThoughItsSurvivorRestartsBeforeItHears` in `internal/log/consensus`, which is expected to fail.

**Cost.** Those shards take no samples until then.
