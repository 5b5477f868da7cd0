# What testers found in the last batch of fixes

> The same for the last batch of fixes, two of which were undone.

Three new testers attacked `79cd8899` on real processes, and eight more attacked the fixes. **The three found 17 bugs, and the eight found 24 more. About half of those had come with a fix, or been widened by one. Every tester found something.**
None of them lost an acknowledged sample, but on the folder of an unreleased build. Most bugs are where a target is removed, relabelled or moved, and in what is sent to Alertmanager after an outage or a restore.

| part | finds | the worst |
| --- | --- | --- |
| the core, and [every promise](promise-check-8.md) | 4 | [The page for an alert of an outage was lost](../bugs/fixed/alerts/a-page-of-an-outage-was-cut-short.md). |
| clients and connectors | 7 | [Every target that a collector let go ended late](../bugs/fixed/completeness/a-removed-target-ended-late.md). An earlier fix had caused that, and no test had seen it. |
| the operator's tools | 6 | [`vouch rules apply` loaded files one by one](../bugs/fixed/operating/apply-loaded-files-one-by-one.md). |
| the fixes for those, by five testers | 17 | [A pushed target that failed at a new address was a clean zero](../bugs/fixed/completeness/pushed-target-fails-at-a-new-address.md). |
| the fixes for those, by three testers | 7 | [A collector and one of a pair that let a target go leave a clean hole](../bugs/fixed/pairs/a-collector-and-one-of-a-pair-let-a-target-go.md), which is open. |

Two fixes were undone, since what they caused was worse: [one for removals that a restore loses](../bugs/fixed/alerts/a-restore-loses-a-removal.md), and [one for a pushed target under new labels](../bugs/fixed/completeness/pushed-target-fails-under-new-labels.md).
The last four finds that are open came too late for any fix to be tried, and three of them are worse than in `79cd8899`. The machine's load was mostly 15 to 45 on 32 cores, and up to 76.

## Seen, and not followed up

- With a pair, `honor_labels` targets stayed clean when their new address hung or changed twice, in 3 of 6. About one in eight that failed at a new address and were then removed stayed absent.
- Senders with different intervals that both drop a target left clean holes of up to 4 s.
- If one of a pair drops a healthy pod well before the other, the pod can be named as failing for 2 to 4 s. A pair's rollout of 400 pods left two named.
- A relabelling that is followed by a restart of the collector left about 10 s refused.
- After the restore of a backup of 0.2, hosts that only its import had sent paged.
- By reading, a server that stands in for another's rules and gives way for over 30 s may skip a confirmation.

## Not tried

Discovery by DNS, a real OpenTelemetry collector, a real Consul or Kubernetes, real power cuts, and any fleet of real size.
