# A host whose clock has stepped, or that has had stray samples, can be named though it lacks nothing (open)

**How it showed.** Fourteen seeds of the simulation had an answer that was more cautious than the oracle allows. None has a lost sample, a wrong value or an unnamed gap.

**Found by.** The simulation.

**Cause.** Each was traced by printing the host's samples, lanes and absences at its first such answer. These seven are open:

| seeds | what happens |
| --- | --- |
| 40000036, 40000688 | A pusher's clock is set back by 50 s, so its counters interleave like those of two hosts. Counters are compared at every eighth scrape, so the conflict is named for 9 intervals before that and 12 after. Nothing takes those back. |
| 40000096, 40000339 | A pusher's clock steps by 3 s, and its counters are reset within four scrapes. The first samples of a second host look the same. The conflict stays when no second host follows. |
| 40000310 | A second collector has shown no interval, and its value after an outage waits to be published. That names a gap with no end, though the first collector's next scrape is shown. |
| 7700841, 7700901 | Late strays after a collector's retirement pass for a slow pusher. When a collector is back, the host is `absent` for a request that allows less than that delay, or the watermark waits 20 s for the choice between the two. |

Two were bugs that are fixed: [seed 36 on the real log](../fixed/completeness/a-late-sample-kept-a-refusal-open.md) and [40000689](../fixed/completeness/a-slow-pusher-held-the-watermark-after-an-outage.md).
In five the oracle was wrong, as in the first answer of 7700841. It now allows just this:

| seeds | what the oracle did not know |
| --- | --- |
| 7701214 | A seal beyond `--max-ahead` is not taken, so a backlog has come only as far as the seal before it. |
| 7701165, 40000458 | A new collector whose samples are all refused does not put off its host's retirement. |
| 40000044 | What is pushed after a collector's retirement is a pusher's, and has a usual delay. |
| 40000543 | A refused series counts against its group, also if its host has saved series in other groups. |

**Fix.** None was tried for the seven. The first four need a conflict to be taken back, which must not hide a second host that has fallen silent.

**Test.** `TestADisturbedHostIsNamedOnlyForWhatItLacks` in `tools/sim`, which is expected to fail. `TestTheOracleAllowsForRefusedSamplesAndRetiredCollectors` has the five.
Since pairs have one sender a turn, 40000688 has the same faults and asks other queries. Its passing shows no fix, so it is in `TestSeedsThatHaveDiverged`.
