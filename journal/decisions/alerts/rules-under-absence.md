# What a rule leaves out while hosts are missing

> Current. A step reads missing hosts only where they can change its result, and earlier steps only where a whole group has reached them.

## The problem

On `storm.yaml` at full size, rules took 0.8 cores in calm and 3.0 with a quarter of the fleet dark, beside their reads at other servers. In the backlog that followed they fell a minute or more behind.
A build that counted and labelled every reading ran the rules of `teams.yaml` at 8% on five servers. It and the full-size profiles showed where the time went:

| share of rules' time | what it was |
| --- | --- |
| 40% while dark | `max(gauge) > 900`. The reading Gone ends the dark hosts' series, so their last values were read. Where one had held the maximum, all hosts' were, at every step |
| up to 40% | rechecks, which did that again for ranges, and worked out which groups fall short though nothing contradicted a decision |
| 14% | `count(up) < count(up offset 10m)`. Zeros were made up for selectors that never see them |
| 16% at full size | two passes over each rule's absentees under shared locks, for who is unheard and who may have a successor. Nobody was, and nobody had |
| 22% in the backlog | rules by region asked for each earlier step that any late host had reached. The backlog had revised them all, so they were mended, and the waits for that held all the workers |

An alert that is held, such as one for dropped traffic, cost most of all: four readings at each step, of which one read raw samples and one listed every missing series.

## What changed

1. **The saved samples are tried first,** if ending series can only take results away: a selector with a threshold, `max` or `count` above a number, `min` below one. No result there means none in Gone. A rule that had results at its last step skips the try.
   This goes by syntax, which [two readings](two-readings.md) ended for decisions. Here a form that is not known only costs what it did.
2. **A maximum that cannot be taken out still bounds the rest.** If it is under the threshold, its group needs no raw samples.
3. **Groups are weighed only for who asks.** Further readings take theirs from the first, and a recheck needs them only once it contradicts a decision.
4. No zeros for selectors that ask about presence. No pass for the unheard unless an outage or a hold is recent enough, and none for successors unless somebody is new enough.
5. **LeftOut and Survivors keep their shares,** by what becomes of each host. Unreachable is not asked for its results unless the rule reads `up`, and Survivors is asked before the list of who is away.
6. **An earlier step is read only if some group with nobody left can have reached it,** which the roster tells. One stopped host in a region rules the region out.
7. **A step that is incomplete after all reads nothing.** It used to be answered for an earlier time, which was thrown away.
8. While many hosts are returning, their rules have workers of their own. Rules that read only `up` are not rationed.

## What each gained

`BenchmarkADarkQuarter` has twelve shapes of rule on teams of 350 hosts. These are µs of CPU for a decision, from three alternated runs on four cores of a busy machine.

| | before | with 1 to 4, but for successors | with all |
| --- | --- | --- | --- |
| calm | 291, 365, 390 | 310, 216, 371 | 348, 239, 332 |
| the minute of going dark | 1,842, 1,652, 2,199 | 1,334, 1,045, 1,285 | 1,458, 1,265, 1,221 |
| dark | 2,603, 2,269, 3,106 | 1,913, 1,696, 1,926 | 1,252, 1,095, 1,018 |
| of that, a maximum under its threshold (1) | 2,997, 2,862, 3,602 | 424, 312, 383 | 367, 339, 306 |
| a count of `up` (4) | 3,680, 3,237, 4,461 | 330, 286, 351 | 378, 379, 304 |
| a ratio that is false (4) | 905, 844, 970 | 603, 523, 631 | 588, 516, 524 |
| a held alert for dropped traffic (5) | 12,833, 10,909, 15,027 | 12,085, 10,850, 12,015 | 2,822, 2,288, 2,269 |

At full size, with 1 to 5 and with the roster's and coverage's changes of the same hour, rules took 0.75 cores in calm, 1.8 while dark and 1.5 in the rush, where they had taken 0.8, 3.0 and 2.1. Each is one run.
Steps that needed raw samples fell from about 270 a server to about 50. The backlog was no better in that run: the worst minute's pages took 75 s, and had taken 90.

**6 to 8 have not been timed by themselves.** With them, and with changes to acks and rations, one more run at full size had pages of 45 s in its worst minute. None of 500 was lost or false in any of these runs.
Rules still fell behind as the backlog began and a server died, and the aim of 10 s is missed.

At 22% of the fleet on four cores, with three regions of eight sending 100 s of backlog and a server killed, the slowest of 220 pages took 7 s.
That has no run without them beside it. At 15% the worst minute took 6.3 s before 7 and 8, and 8.0 s with them, with the faults at other moments of a step. Small copies do not fall behind, and so show no gain.

The price of 1 is a second read of the summaries at the step at which a rule gets its first result, and at each step while only a dark host is over the threshold. That of 5 is a further shelf for a held alert.

## Where a page's seconds go

At 15% of the fleet, with senders that flush every few seconds and 1% of scrapes late, these were the means for a step:

| until | s |
| --- | --- |
| its producers are complete | 2.4 to 5, and once 11 as the regions went dark |
| the shards' writers have computed it | 0.4 to 3 |
| it is decided and committed | 0.1 to 0.5 |

At full size the last two together take 1.5 to 3 s in calm and 4 s in the rush. A writer computes a step for all views before it tells of any.
Where hosts limped before they went dark, most rules stood still for up to 35 s until their steps were complete. They cannot be decided sooner without changing decisions.

## Not done

- **A dark step still costs three to four times a calm one.** Shares are added up host by host at each step, a newly dark host is read once for each part, and `up == 0` reads its dark targets at every step.
- A rule that has fallen a step behind in a backlog reads at a later cut, and so mends. Reading at the cut at which its own step was computed would spare that, but the scheduler knows only the newest such cut.
- A rule that is catching up still reads every earlier step that a late host has reached.
- A firing alert whose group is not short reads its draining hosts at each step, which was a third of rules' time in a small backlog. While anybody is away no reading can end it. Skipping them would turn some unknown steps into true ones, so it was left.
- No server stands in while a rule of its own is rationed. It would first have to find the producers of twice as many rules as it owns, when cores are shortest.

## Wrong guesses

- We expected passes over absentees to be the cost. They were a sixth of it, and raw reads for rules that had no result were more.
- The first benchmark timed rules one after another, and measured only the 5 ms for which a mirror's client gathers requests.
