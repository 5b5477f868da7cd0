# Returning hosts are added together, and named until then

> Current. While many backlogs come in, a shard has one round every 15 s, and a query's cut says from where their hosts still count as missing.

## The problem

A dark region's backlog comes in thousands of pieces, from all its hosts at once. Every host has changed again by the end of any round, so each was evaluated about 116 times.
And a host stopped being named as soon as its samples were saved. Every panel then needed all of them at once, seconds before any round could have them.

## What was planned, and what was built

The plan was to leave an absent host out of the cells, record that in each extent, add the host once, and end its absence by a record in the log. [The map for that](a-backlogs-way.md) shows how much it would have changed.

| the plan | what was built | why |
| --- | --- | --- |
| Cells leave an absent host out | They keep what they had of it | A dark host gives values for as long as its window lasts. Every rule and every `up` panel would need an overlay throughout the darkness, and not only in the drain |
| Each extent records whom it leaves out | Its position and the change log already say so | No slab, file or shelf changes, and no host can be in twice unless a repair could be wrong before |
| An overlay adds the hosts that are left out | [A mend](mending.md) exchanges those that have changed | It also serves stragglers and old cuts, so all waiting for repairs could go |
| One job adds a batch of hosts | An ordinary round, put off while the drain lasts | It costs a second pass over the samples in hand, to take the old values out |
| A record ends the absence | The cut carries the shard's served position | See below |

**Naming is part of the cut, and not of the roster.** A producer that was absent at the served position, and has sent since, counts as missing from where it was then.
That is a function of the log and of two positions, so any server repeats it, from summaries or raw samples. Nothing is appended, checkpointed or handed over when a writer dies.
The position is never older than 26 s, so the naming ends without any writer, and readers then mend.

It also lets each query choose. Rules, exact queries, `min_coverage=0` and panels of one host never see `catching_up`. Nor does anybody while fewer than a 32nd of a shard return (at least 8, at most 128): those are cheap to mend and to repair.
A state in the roster would have kept every lone host named for a round, and given rules more readings to evaluate.

A certificate gives a named producer's newest sample. So for 30 s after a return its acknowledgements wait for every server, as those of an absent one do.

## When a round is due

A round is put off while that many returning hosts have sent in the last 1.5 s, until the served position is 15 s old. So a backlog of 15 s is read once, and one of a minute five times, each time for the steps that it has changed since.
A reader that finds too much to mend ends the wait.

**The served position also waits for the round of [held views](held-views.md),** until it is 23 s old, and that round then has the turns of the planned one. At first it moved with the planned views alone.
In two drains at full size, held rounds were then under way on 10 to 15 of 16 shards at most looks, with half a core between them, and 99% of the 1,000 to 4,000 waiting mends were of held views.
Each panel that nobody had declared had a whole round's backlog to mend, in the way of the round that would have spared it.

## What was wrong on the way

- **A mend counted steps twice.** Where an old version of a view gave some steps of a need, the rest kept all the stale extents. A repair trims those, but a mend that passes over every host shows them as they are.
  The 8 seeds of `TestReturns` passed, and 80 more found it in a minute.
- **The checkpoints of 0.4 and 0.5 were misread.** A producer gained a number, and the reader took one from older checkpoints too. That spoiled the times of the series after it, and the reader then fell into step again, so nothing failed.
  The test of upgrades showed it only as two of 400 hosts named as gaps, and only on an idle machine. We first took it for an old fault that quicker queries had uncovered, and then for a change in gathering. Bisecting, and asking the old build, disproved both.
  An older log's tail is now also gathered as it was. `TestReleasedCheckpointsHaveTheTimesOfTheirSamples` now compares each series' first and last times, and finds 2,757 wrong without the fix.
- **Most mends were for nothing.** `x{region="a"} * on (instance) build_info` was fed by every host, since all have the right side. That was a quarter of all mends in a drain, and its new steps evaluated the whole fleet too.
- **A draining host has no one front.** It sends through several queues, and its seal is that of the foremost. So after a backlog's first round, its changes began up to two minutes before what was withheld, and every panel mended every host.
  It now lacks what its slowest queue lacked. In `backlog.yaml` at 3%, on four cores with the judge, mends fell from 176,000 to 90,000 and the drain from over 50 s to 30 s. Failed dashboards fell from 27 to none. Those are single runs on a busy machine.
- **Deciding whether many have returned took 5% of the whole fleet's servers**, under the roster's lock, and nothing at a twentieth of the size. Each query walked each host's history back to the served position. A row now says when it was last away.
  Coverage took 7%, much of it for the absences of a draining host's queues. Those that its naming covers are now left out.
- **At full size nobody was catching up after the first seconds.** A backlog that drains little faster than it grows has a steady lag, which the roster learns as a usual delay. Its hosts are then live, with delayed series. Small runs drain too fast for that.
  The profile showed it by what was missing: `catchingUp` took 0.09 s of 1,095. In `38ccf351` and `7445dcb4`, since reverted, a host that is over 45 s behind, and was away in the last 10 minutes, counts as returning, and its delayed series count as missing from where they were at the served position.
  With a region of 190 hosts a steady 70 s behind, on two servers, repairs fell from 4,100 to 130 a second and the servers' cores from 1.1 to 0.6. Mends, mostly for rules, rose from 470 to 1,000 a second. Both runs shared the cores, and neither gave a wrong answer.

## What was measured

`bad-day.yaml` at 5%, on four servers that shared four cores with the judge, in one run: recovered 15 s after the last fault, with no wrong answer.
In the worst minute the p99 of open dashboards was 812 ms, and 43 that had opened in the rush were refused in the drain. During the drain no round ran, and then one did.

## Slow drains

Holding back hosts that are far behind went beyond what an answer may withhold, and so was reverted. A sender that is always over 45 s late has no backlog and never was away, yet it too was held back by up to 26 s while many others returned. No value changed.
A cut must give the same on every server, and the roster publishes nothing that tells such a sender from a slow drain. So the roster [now learns no delay from a backlog](../completeness/slow-drains.md).
[The whole fleet's runs](../../runs/where-the-bad-days-time-goes.md) have the day with that change and without it.
