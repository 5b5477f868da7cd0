# A host whose clock has stepped, or that has had stray samples, can be named though it lacks nothing (open)

**How it showed.** Of 700 new seeds of the simulation from 40000000 on, ten end because an answer is more cautious than the oracle allows.

| seeds | the answer |
| --- | --- |
| 36, 96, 339, 688 | names a pushing host for a conflict. Each had had a stray late sample, or a step of its clock |
| 310, 328 | names a gap in a host that had two collectors, or a collector and a pusher |
| 543 | withholds a group that lacks nobody |
| 689 | is refused as stale for longer than anybody may be overdue |
| 44, 458 | names the right host in another state: absent for down, and with a gap while all its samples are refused as too old |

With those checks taken out, nine play to their end with no lost sample, wrong value or unnamed gap. Seed 458 stops at the same answer, since the oracle takes a host with a gap for complete.
Three more of the 700 [named too little](a-scrape-that-never-came-ended-a-series.md), which is fixed.

**Found by.** The simulation.

**Cause.** Not traced. Some may be the oracle's fault.

**Fix.** None.

**Test.** `TestADisturbedHostIsNamedOnlyForWhatItLacks` in `tools/sim`, which is expected to fail.

**On the real log.** Seed 36 of `TestOnRaft` passed until logs were founded with all their voters, which gave it another history. A pusher whose samples were refused as ahead is now still named as `limited` after a suspension and two recoveries. That is not traced, and the seed is expected to fail by that caution alone.
