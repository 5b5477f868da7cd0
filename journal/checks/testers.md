# What testers found when they tried to break the system

> What four rounds of testers found on real processes, and the leads that nobody followed.

Testers who had written none of the code attacked `d9d41882` on real processes, with checkers of their own. Each fix was then given to a new tester, and so was each fix for what that one found.
**The first testers found 28 bugs, and the later ones 33 more, of which about half had come with a fix. No round of testers found nothing.**
The stored samples held: those who compared answers with Prometheus's engine or a model found no difference through kills, lost disks, moves, deletions and restores. The bugs are where two senders of one series meet, where a rule is decided while hosts are missing, and in what an operator does twice.

| part | finds | the worst |
| --- | --- | --- |
| the core | 7 | A dark depot paged rules on a share of a total, and a ratio of recorded names never paged. |
| clients and connectors | 9 | [Moving a target faked counter resets](../bugs/fixed/pairs/two-senders-faked-a-counter-reset.md), and a clean rate was thousands of times too high. |
| the operator's tools | 4 | [An unrelated import erased archives](../bugs/fixed/recording-rules/an-unrelated-import-erased-an-archive.md). |
| [every promise](promise-check-6.md) | 4 | Rival recoveries dropped acknowledged samples. |
| the fixes just before | 4 | A failing target was clean after its collector had lost its folder. |
| the fixes for those, by five testers | 18 | Signing off hid targets that had moved, and a failing short job never paged. |
| the fixes for those, by three testers | 13 | [A target that goes during a move stayed in clean sums](../bugs/fixed/completeness/a-target-that-goes-during-a-move.md). |
| the last fixes, by one tester | 2 | [A failing target that leaves a Prometheus is a clean zero](../bugs/fixed/completeness/a-failing-target-that-leaves-a-prometheus.md). Neither had come with a fix. |

Each has its entry in [the bugs](../bugs), which says who found it. The machine's load was mostly 30 to 60 and at times over 150, and it was suspended once for two minutes. Runs across that were not counted.

## Seen once, and not followed up

- With a partition, an emptied disk and a dead server, rival recoveries can stall. `vouch recover` then waits for a server that is running. [This has since been reproduced.](../bugs/fixed/replication/a-recovery-waited-for-a-running-server.md)
- After a recovery whose survivor had restarted before it heard of it, two shards needed a second one. [This is now a known issue.](../bugs/fixed/operating/a-recovery-after-a-reboot-can-need-a-second.md)
- A target with `track_timestamps_staleness` that failed just as it moved was clean for a moment. So were two plain ones that moved to a longer interval. The first showed in simulated time, and no longer does (`TestATargetWhoseTimestampsAreTrackedIsFailingIfItFailsJustAsItMoves`). The second did not show there.
- A pod whose first sample arrives after a later pod's can go unpaired for a second, in which a rule sees both it and the one that it replaces.
- Under a load of 200, `honor_labels` targets that failed during a move or a sign-off beside a Prometheus were clean zeros, some at equal intervals. [One such move shows in simulated time.](../bugs/fixed/completeness/a-failing-target-that-is-moved-in-haste.md)

## Not tried

Discovery by Consul, DNS, HTTP or Kubernetes, remote read and remote write 2.0 from real clients, alerts on native histograms, full disks, and any fleet of real size.
