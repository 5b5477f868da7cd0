# Two pauses of over a day in a row passed for an interval of a day

**How it showed.** A pusher sent one sample between two pauses, of 24.25 and 24.9 hours. It was then waited for as a daily job, and so was not named as it fell silent again.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** A long gap is an interval if the one before was the same. Gaps are remembered up to a day, so any two longer ones were the same.

**Fix.** A gap of over a day, with 2% of room, shows no interval.

**Test.** Seed 16001414 in `TestSeedsThatFoundBugs`. Three shorter pauses that are about as long are still taken for an interval, on purpose. The oracle does not know that, so seed 16005350 of `TestSeeds` fails.

**Cost.** It takes format 5. A job that pushes less often than daily is named soon after each push, and not a day after.
