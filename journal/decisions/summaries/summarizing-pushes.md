# Pushes are summarized at the store

> Current. At the store, or in the gateway.

Each of a shard's three replicas computed the partials of pushed samples, which a gateway could do once.
We built that in the gateway, measured it, and took it out again.
The servers used as much CPU as before, 2.7 cores against 2.6, and the gateway went from 0.4 cores to 1.3.

## The problem

Each of a shard's three copies evaluates the plan over a pusher's samples, which is 35% of a server's profile at the yardstick. A gateway could
do it once, as a host's collector does. We [chose the store](derived-summaries.md) on paper; this is the measurement.

## The other side

Commit `a38ba62`, reverted by the next, has `--summarize`. The gateway fetches each producer's slices, keeps a window of its samples, and adds
partials to its pushes with the collector's evaluation code. The window is a leaner one than the collector's: it finds series by layout, and keeps of each only
as much as its slices reach back to.

A gateway numbers a producer's batches within a *session*. From those numbers and from what it saved, the shard knows the time after which that window held
exactly the saved samples. A gap, another gateway's batch, a late sample or a refusal moves that time on, and partials that reach back before it are
repaired. A seeded test mixes all of these with restarts, and compares answers with exact ones. It caught each of three faults that we put into that check.

## Measured

The judge's `fleet.yaml` at one eighth, three servers, 15 minutes of history and 60 s measured. Both sides are `2663209` with that change. The first two
columns ran in turn, twice; the others once. No checked answer was wrong. The machine was shared, at load averages of 23 to 100, so tails are left out.

| | store | gateway | gateway, killed at 1 s | two gateways, each push to either |
| --- | --- | --- | --- | --- |
| servers' cores | 2.52, 2.68 | 2.71, 2.76 | 2.81 | 3.70 |
| gateways' cores | 0.36, 0.37 | 1.34, 1.23 | 1.29 | 2.07 |
| gateways' memory at the end, MiB | 96, 83 | 4,834, 4,637 | 1,044 | 5,345 |
| sent by gateways, MB/s | 0.64, 0.64 | 2.6, 2.7 | | 3.6 |
| written to disk, MB/s | 8.7, 9.1 | 20, 21 | 10 | 27 |
| partials taken / rejected, a second, over all copies | | 100,000 / 0, 107,000 / 0 | 14 / 2 | 235 / 87,000 |
| producers evaluated by shards, a second | 1,047, 1,021 | 19, 17 | 991 | 1,087 |

Two figures are harsher than a long run's would be. The gateway's CPU includes the end of fetching 5,000 plans; a profile after that had 0.73 cores. Its
memory still has the history that it held until there was a plan; its heap was down to 1.6 GiB.

## Why the gateway lost

**It worked, and saved the servers nothing.** They evaluated 98% less, and used as much CPU. In 15 s of one server's profile, advancing the summaries fell from 4.5 s to
2.4 s, since each copy must still check and merge every partial. Decoding batches rose from 0.1 s to 0.8 s, collecting garbage from 0.5 s to 0.9 s,
and four times the bytes went through the log. With [the kernels](evaluating.md), making a partial costs little more than taking one. A tighter
format for partials, which now repeat their groups' labels at every step, might win the servers a few tenths of a core: about what the gateway spends.

**A restart** cost the gateway about 50 core-seconds in its first 15 s, when it has every plan to fetch again. The shards went back to evaluating everybody for the
rest of the minute, and would until the windows had filled: five minutes for most slices, and thirty for some. So servers must be sized for that work anyway.

**Pushes split over two gateways**, as behind a plain load balancer, get the worst of both. Each gateway evaluates half a producer's samples, the log carries the
results, and the shards reject nearly all of them: twice the cores in all.

The same sums bear on hosts' collectors, whose partials cost a server the same to take. They were not measured here.
