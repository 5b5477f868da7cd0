# A restart's first samples wait for one owner's short replay

> Current. A shard's owners take turns at checkpoints, a backfill is saved at once, and opening spells out no labels.

## The problem

After the whole fleet's servers lost power, they took 15 to 23 s to catch up with their logs, and the drain began only then. A replica had 400 to 10,500 records to replay, which is up to 165 s, at about ten times the live rate.
Checkpoints came at random, 60 to 180 s apart. A push needs an owner of each of 16 shards, and for some shard all three had much to replay.

Of the first 10 s, opening took 68 core-seconds in all. Another 32 went on each series' first sample, which spelled its labels out to find its reference.

## The changes

| change | what it gains by itself |
| --- | --- |
| Checkpoints go by the cluster's clock, with a shard's owners a third of a period apart | One owner has at most 40 s to replay, and none over 120 s, but for the period after an early checkpoint. It costs nothing. This is arithmetic, and a test of the schedule |
| A checkpoint takes each producer's list of shapes as it is, and looks all references up by shape | See below |
| A backfill that doubles the summaries brings the next checkpoint forward | A cut 30 s after a plan was built used to lose all of it |

`BenchmarkFleet/restart`, alternately on one core, in ns:

| | old | new |
| --- | --- | --- |
| opening, for each series; the new one includes its reference | 1,237; 1,191; 986 | 820; 799; 1,148 |
| each sample of the next two scrapes | 546; 507; 477 | 211; 238; 233 |

With 7,200 hosts on three servers and four cores, all servers were killed for 60 s. One run each; the new one had the last two changes, and 15 s more of calm before the cut.

| | old | new |
| --- | --- | --- |
| caught up with the log, s | 18 to 24 | 7 to 8 |
| recovered after, s | 76 | 51 |

Much of that is the earlier checkpoint, since the old build also replayed the loading of its history.
With all three, 2,800 hosts on four servers and two cores, of which calm took 68%, recovered after 46 s. That is one run, in which no checked answer was wrong, and no sample or page was lost.

## What we weighed

- **Checkpoints twice as often.** Not tried. One costs a sixth of what applying does, and its chunks would have ten samples.
- **Matching views while the log is replayed.** Not built. It takes 7 core-seconds of each server, but runs beside the drain.

## What stands in the way

The gateways. Calm takes half of their cores, so a whole fleet drains at twice the live rate at best, and 80 s of backlog take as long. The servers need 200 core-seconds to apply it.
A server is still ready only once the fleet's backlog is in, since no dashboard is whole before.
