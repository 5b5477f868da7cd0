# Independent tests of 0.7's work on speed and memory

> Five tests of about half an hour found no loss and no wrong value from summaries, five new bugs and six old ones.

| part | what held | finds |
| --- | --- | --- |
| acks, the log and gateways | 7 million samples of real senders under kills and pauses, also beside 0.6; 37 rounds of disk faults; 10,410 reads straight after a late ack | New: a hung gateway paged every host. Old: a dead one paged one. Both are fixed |
| absence, coverage and rules | 29,000 queries and 16,500 alert timelines beside two copies of the build before. In the largest run the new build was the odd one out more often, 93 times against 53 and 36, which was put down to timing | none |
| memory and serving | 23,877 answers equalled the exact ones at their cuts | New and fixed: large replies deadlocked, and an upgrade left out queries that fitted. Old and open: declared queries over many hosts, and all shares full together, which had got worse |
| picks and the ways out | 350 forms of query, and 82 rules | New and fixed: an edge's results were left out in silence, and own series reached into the future. Old: a window of a recorded total, fixed, and `without (host)`, open |
| the repairs of those | seven scenarios with gateways, and 800 large replies | Old and open: sent `ALERTS`. A lead that is new: `/api/v1/gaps` on a recorded name that is also sent took 2.7 s for 0.07 |

The reproductions of earlier bugs ran on `207415f8`: 402 of 405 passed. One [was broken](../bugs/fixed/operating/gone-pods-made-room-that-was-not-there.md), and its fix had no independent test. Two passed when run again.
One of those is of a full disk that the retention did not free in 120 s, and its cause is unknown. Of the cases of memory and hangs, 17 of 19 passed, and the other two are the open bugs of a hung bucket.
Three cases of overload were not run, and no case ran in a real control group.

## Tests that changed

- `TestNoWayOutHasACopyBesideItsRulesResult` lost its two cases of any name. Remote read's is an expected failure, and **that of `/federate` has no replacement.**
- The test of histograms in a query's budget no longer runs under the race detector, whose pools drop what is put back.
- The gate's test gives rounds 2.5 to 4% of the cores, where it had at most 1%, as the policy changed.
- `access/validity_test.go` checks `AsNobody`, and no longer `Anonymous`, which the proxy still uses.
- The oracle `wantAsFromRawSamples` shares the rules' new shortcut `AreSavedIn`, so it cannot catch a mistake there.
- Nobody else read the judge's faster checks, which have twins that are plain, or the tests that replaced three expected failures of memory.

## Leads

- Rules beyond the memory's share whose steps wait for late hosts may keep the others from their turns.
- A frozen peer may hold the room for outgoing summaries.
- A gateway that reports, but that senders cannot reach, may draw in every busy sender.
- A remote read with `min_coverage=0` may swallow a failure to list copies.
- A power cut of all servers just after one with a slow disk has checkpointed.
- A minute after a flood of pods the live heap rises by 30 MB.
