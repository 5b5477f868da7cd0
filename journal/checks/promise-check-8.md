# The eighth independent check of the promises, after the last fixes

> The check after the last fixes, on 12 seeds, with two known issues and one breach that is still open.

Somebody who wrote none of the code held `b68397bc` to the 120 promises, with the recorder and 15 newer scripts, and let no breach pass. **Eight runs passed, and four failed on known issues. All 15 scripts passed, but a harder form of one did not.**
No acknowledged sample was found to be lost, but for what a restore or a rollback gives up, and no process crashed. No bug is new, but breach 4 is open and was not among the README's known issues.
Other checks shared the machine, whose load was between 12 and 45 on 32 cores. No seed was run twice.

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults, or 320 s with a short retention. The last column refers to [the breaches](#the-breaches).

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 27001 | four founders, 20 minutes; a recovery | 266 | 192,292 | 51,893 | none |
| 27002 | a short retention; a recovery | 66 | 46,882 | 16,244 | none |
| 27003 | six founders, a short retention | 79 | 47,917 | 14,272 | none |
| 27004 | a restore | 61 | 96,125 | 12,216 | 1 |
| 27005 | six founders, a restore; a recovery | 58 | 103,989 | 9,398 | 1 |
| 27006 | wrong clocks | 55 | 53,516 | 12,898 | none |
| 27007 | six founders, wrong clocks; a recovery; stopped in its audit | 43 | 81,495 | 2,483 | 2, 3 |
| 27008 | wrong clocks, a restore | 41 | 96,557 | 10,663 | 1 |
| 27009 | six founders | 54 | 53,152 | 6,652 | none |
| 27010 | | 61 | 53,581 | 8,392 | none |
| 27011 | 1,100 more declared queries | 49 | 54,740 | 5,746 | none |
| 27012 | five founders | 41 | 54,300 | 10,252 | none |

## The breaches

1. **Known:** [pushed series whose stale markers a restore had lost](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) stayed absent (P57), in every run with a restore. Each of the ten markers had been acknowledged between the backup and the loss of the servers.
2. **Known:** [a recovery came to nothing](../bugs/fixed/operating/a-recovery-after-a-reboot-can-need-a-second.md), and two shards and the log of alerts had no majority for the remaining 11 minutes (P57, P62, P70 and P85). The survivor had rebooted, was killed 0.6 s after the command, and logged that it must be run again.
   The recorder's three further tries were refused, since other servers were down, and it made no more. Its audit would have waited for another half hour, so the run was stopped, and counts as failed.
   The servers were then started on their folders, and one more `vouch recover --without` brought all three logs back.
3. **In the recorder:** in that run, answers "had wrong values" (P1, P12 and P15), and scrapes "were never saved" (P8). The recorder learns of saved scrapes from raw reads, which were being refused.
   With a raw read of the recovered cluster added to the record, once the collectors had sent their spools, none of these was left, and no acknowledged sample was missing.
4. **Open:** servers that were started on rolled-back volumes within 0.1 s of being killed gave no warning of lost time (P109, in a script). The answer did name all 24 hosts as gaps. The run was cut off after 87 of the 90 s that the script waits.
   The earlier tester saw this too. The likely cause is that a receipt from the last second before the servers' return proves nothing. With the script's usual pause of 3 s, the time was named as lost.

## The scripts

All 176 checks held. They cover 80 promises, and leave the other 40 to the recorder. In a flood of writes, answers from summaries had a p99 of 84 ms, where 100 ms is promised (P82).
Two harder forms, which had failed for the earlier tester, were run once each. One is breach 4. In the other, reads hang on one of five servers, and all 40 rules now paged within 32 s.

## An earlier check, of `79cd8899`

A tester used the same scripts, and seeds 26001 to 26010. Seven runs had no breach, two had the known lost markers of a restore (P57), and one could not be decided (P57). The scripts found four bugs, which are fixed:

- [A frozen server held up late samples](../bugs/fixed/storage/a-frozen-server-held-up-late-samples.md).
- [A restart forgot a rollback](../bugs/fixed/storage/a-restart-forgot-a-rollback.md).
- [A server that could not evaluate kept its rules](../bugs/fixed/alerts/a-server-that-could-not-evaluate-kept-its-rules.md).
- [A page of an outage was cut short](../bugs/fixed/alerts/a-page-of-an-outage-was-cut-short.md).

## What was not checked

- Any commit after `b68397bc`, real power cuts, a process two formats apart, and any fleet of real size. Seed 27007 did not get to restore a backup.
- The scripts mostly do not aim at the known issues, which still break their promises.
- P3, P56, P64 and P65 are checked only as P1 and P12 are. The recorder's runs had no TLS, and up to about 7% of a run's points had too many samples in doubt to be checked.
