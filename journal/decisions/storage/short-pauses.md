# Shorter pauses for checkpoints

> Current. One replica's pause holds up every late push, so a checkpoint's draft is made on several cores.

## The problem

When the whole platform's senders were behind, a submission took 0.5 s with most cores idle, and 70% of that was the wait for all servers to have seen its late samples.
The profiles of 1,648 seconds of servers had 45 s in the part of a checkpoint during which its replica applies nothing. That is 0.6% of the processor, and looked harmless.

But a server has six replicas, and each takes a checkpoint every two minutes. So a pause is about half a second, and among 90 replicas **some one stands still for 40% of the time,** with the mirrors that it feeds.
A push goes to every shard. By calculation it then waits 0.1 s more on average. That wait goes with the square of the pause, and with the number of replicas. We did not time pauses or acks directly.

| in the pause | core-seconds | now |
| --- | --- | --- |
| encoding the producers | 26 | in sections of 256 KB, on half of the cores. The two inner loops append to a slice, where each number had taken a copy and a write barrier |
| the late batches that a replica may lend, with their labels | 9.6 | beside those. A set of labels is spelled in memory that is used again |
| the raw store's catalog | 5.3 | as it was, and first, since it may refuse the checkpoint |
| who was absent when | 2.5 | beside the producers |

## Options

| option | verdict |
| --- | --- |
| All replicas take their checkpoints at the same moment | Not built. The cluster would stand still for 0.5% of the time. But the rest of a checkpoint takes a core-second, so all servers would be full for 2 s, which every dashboard's p99 would show. |
| Copy the producers on write, and encode them beside the log | Not built. It would end the pause, but every change of a lane would have to ask first, and one that did not would corrupt a checkpoint. |
| Rarer checkpoints for large shards | Not built. It lengthens every restart, and leaves the pause. |
| **Sections, side by side** | Kept. The bytes are the same. It takes only half of the cores, since Go does not poll the network while all are busy. |

On eight cores the pause should fall to about a quarter, and the mean wait to a sixteenth. On three cores or fewer, only the cheaper loops help.
Encoding a producer must change nothing that others share. All the roster's tests ran once under the race detector with a goroutine for each producer, and found nothing.

The buffer of a checkpoint is now sized by the last one. Growing it had taken 11 of the 54 core-seconds that checkpoints took beside the log in the first minute, and 7 of the 54 GB that a server of a tenth of the platform allocated.

`BenchmarkFleet/uneven -fleet-pods` makes a checkpoint on one core. Its garbage fell from 15.4 to 12.4 bytes a sample. Its time was 47 and 28 ns before, and 33 and 43 after, alternately, on a machine too busy to tell.
