# Builds have turns of their own

> Current. A build of held views no longer stands in one line with its readers' mends, replies and finishing.

## The problem

In the whole fleet's drain, with no rations, up to 84% of dashboards failed, though 18% of the hosts were late. The dumps showed where they waited.

| goroutines, from 165 to 225 s | the two worst servers | the two best |
| --- | --- | --- |
| reads that wait for a build | 640, 520 | 7, 3 |
| builders that wait for a turn | 14, 14 | 1, 3 |
| queries at the gate | 382, 297 | 177, 405 |

A held view needs all 16 writers, so the worst servers filled every server's gate. They were probably those that had taken over from the dead one, and had its held views to build.
On the worst, builds had **7 of 482 core-seconds.** Crowded cores leave people's work two turns. Of those the class `Graphs` had a sixth, and builds shared that, turn by turn, with hundreds of the readers' own tasks.

## What we weighed

| option | |
| --- | --- |
| More turns on crowded cores | Not tried. Acks would wait for them |
| More weight for `Graphs` | Not tried. A build would still get one turn in hundreds |
| **A class of their own, with the weight of mends** | Chosen. New steps of held views get that weight too, since they spare builds |

## What it gains

Beside 200 readers' tasks and one turn, a build took 798 ms, and takes under 100: `TestABuildDoesNotStandInLineWithItsReaders`.
In an opening, builds now have as much as the mends of open panels, where they had a third.

## Held steps

The next bad day had that change, and 17,800 dashboards failed in its drain. Another, without it, had 2,400, and a third 23,000. So **the class alone shows no gain.**
The dumps say why there were builds at all. A read waits for a held view's next step for 20 s, and then has it built.

| from 160 s, at each look | the day with 17,800 | the day with 2,400 |
| --- | --- | --- |
| shards, of 16, whose held steps wait for a turn | 8 to 15 | 0 to 6 |
| cores of a server that they had, 165 to 195 s | 0.10 | 0.15 |
| reads that wait for a build | 470 to 4,500 | 0 to 970 |

Held steps shared people's two turns with hundreds of mends. Once they were late, each view was built by itself, from those same turns.
They now keep their turns on crowded cores, as the plan's steps do, within the usual half of the cores. Their ration is that of rounds.

With that, the drain's failures fell from 9,800 to 3,400, and the day recovered after 54 s, for 67. Those are one run each, with other work between them, and like runs have differed sevenfold.
The second also had 1,400 failures in its opening, where the three before had none or one. They seem to be of one panel over the whole fleet, which read raw samples for 19 s. That is not traced.
