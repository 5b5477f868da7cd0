# Independent tests of 0.7, and of the fixes to rules, retiring, imports and the ways out

> Three open-ended tests found 13 bugs and no lost sample. Seven tests of the fixes found 26 bugs that those had brought, so several fixes were undone.

## On `ee3eb201`

| part | what held | finds |
| --- | --- | --- |
| the core | 39,000 answers and 40,000 repeats at a cut, under kills, wipes, partitions and failing disks, four runs with TLS; rank sketches and large HyperLogLogs | 2, both fixed |
| clients | A real pair of Prometheus 2 and 3 for 30 minutes: 13,014 queries, none `stale`, and no page for a healthy target. 3,179 answers of teams | 6. Three are fixed, one in part, and two fixes were undone |
| the operator's tools | Forward, back, forward and finalized, with the same past. On three servers 0.07% of queries failed, and on five, with kills, 0.2%. Twelve rounds of full disks and buckets | 5. Four are fixed, and one in part |

**Not traced.** Of six new seeds of the recorder with pairs, 9100102 and 9100106 broke promises of pairs. Three breaches look like the allowed hiding of one doubted series, and the rest had both replicas in trouble.
In the 30 minutes, 83 checks matched neither replica: at the start, at a host's return, in rates across restarts, and in counts of sent `ALERTS`.

## Of the fixes

| part | new bugs | what became of them |
| --- | --- | --- |
| the ways out, imported results | 6 | The guess at a reader's external labels is undone. The rest are repaired, one in part |
| picks, shares, memory | 3 | Repaired, one in part |
| imports, many replicas | 2 | Repaired. A producer has room for 48 replicas, since 200 stopped a shard |
| retiring, collectors | 3 | Naming a new label's hole is undone, and two are repaired. The wait for a cut-off collector did not work on real processes, and is open |
| rules | 5 | Repaired. Seeing what was due is undone for subqueries and mixed queries |
| restores, witnesses | 1 | Repaired |
| pairs, federation | 6 | A target for each group of rules, one spelling for all hosts, and moving a federation's lead in calm are undone. One bug of a federated pair's spelling is kept, as the old one was worse |

**The repairs and undoings had no independent test on real processes.** Their authors reran the finders' scripts. Neither had the fix for subqueries beside a recorded name.
The lesson of the table: every fix that changed who has a turn, or guessed at what a client meant, broke a healthy setup which its own tests lacked.

## The reproductions of earlier bugs

On `f3eb8a76`, 402 of 405 passed, and one of overload passed later. Three cannot meet their precondition, since they wait for a server to answer without what it has dropped, and it now [reads from a fuller one](../bugs/open/replicas-differ-at-the-edges.md).
Copies that go by `vouch_shard_retention_horizon_seconds`, or wait 45 s, passed. They are of an incremental backup, of the retention's warning in summaries, and of replicas that diverge.

The project's own tests of those three do not read by that path. That of summaries is weaker than its script, and the other two are not end to end.

## Tests that changed

A second reader went through them, and found three looser.

- The simulation's oracle took the silence around a retirement's marker for a step, so any return excused erasing the marker. That is mended, and the mending had no reader.
- The bound on what outgrown views keep rose from three to four times the budget, with the feeders' own room. They take 3.3.
- With the undoing, no test has a subquery of a delayed name after an outage.

Prometheus's suite and the corpus now retire their hosts as format 8 does, since they need last values to stay.

## Leads

- A late replica's first backlog added a sample to a clean window at about 3 of 240 hosts, also on `ee3eb201`.
- After the last step of moving over, a plain export lists five-minute gaps for hosts whose recorded copies have stopped, and a reader counted one such name twice.
- By reading, a founder whose disk is from before the founding now counts as rebooted even if it is provably a copy.
- A backup with `--keep 1` during a halt pruned the final one, once.
- With 1,500 names of sent alerts, the warning of their limit blames the cluster's own series.
- Replicas that join a producer while it is small, and then grow to thousands of totals each, may stall its shard.
- A rule that has both a ratio of the fleet and a comparison of depots can still page falsely while hosts are cut off.

**Not timed.** No benchmark of the whole server was run on these fixes. Each bug's file says what was measured.
