# Backups in a bucket, which share their segments

> Current. Backups in a bucket, which share their segments and run on a schedule.

**The problem.** Every backup was a full copy into a folder. The fleet's samples of two weeks are terabytes, so nobody could take one each hour, and a folder
in the same zone is lost with the zone. Nothing said that backups had stopped.

## What to share

| option | for | against |
| --- | --- | --- |
| Cut the stream by its content, as general backup tools do | knows nothing of the format | The servers still read and send everything. Not built. |
| Archive the log between full backups | the finest grain | A restore replays days of log, and a chain of files must all be sound. Not built. |
| Share segments | They never change, a random ID names each, and peers already leave out those that the receiver has. | A merge makes new segments, so a sample is copied once for each size that a backup finds it in. |

We share segments. With 400 hosts and 6 hours of history on three servers, a full backup was 317 to 324 MiB. Three later ones, a minute apart, copied 3.0, 3.2 and 4.3 MiB.
Both kinds took 1.1 to 1.6 s at that size, which is the wait for checkpoints. Hourly backups over days, and so the cost of merges, were not measured. Nor was a bucket at AWS.

**A wrong first guess.** Each replica writes segments of its own, and a shard's backup came from a random replica. Two backups in three would have shared nothing.
A fixed order of replicas does not help, since the replica that has dropped least comes first, and that changes as retention runs. So a request names the segments that it has, and replicas that have none of them decline once.

## Deleting safely, without a lock

A bucket cannot rename, and not every S3 server can write on a condition. So no backup writes a name that another has written: a segment's name begins with that of its first backup.

- A backup first writes an empty file, `began`. While any backup of the last day has that and no manifest, no segment is deleted. So two commands may overlap.
- A backup that fails deletes its own files. One that is killed holds up the freeing of segments for a day.
- Only backups of the same history of the log are counted. Otherwise a cluster that was founded anew by mistake would push out every good backup within a day.
- `--restore` needs one backup's name, and not the series'. Founders that each took "the newest" could take different ones.

Naming segments by their ID alone would let an interrupted upload carry on. It was dropped, since a slow deletion could then hit a file that a new backup had just written.

A shared file is checked only by its size, because reading it would undo the gain. `--check` reads it.

## The schedule and its alert

Servers could take the backups, but each would need the bucket's credentials, and the power to delete the backups of its own data. So the schedule is the same command, left running.
It reads the time of the newest backup when it starts, so that restarts neither take extra backups nor hide that one is overdue.

## The client

AWS's own SDK, whose core was already linked for service discovery. It finds a pod's role without any code of ours. The binary grew from 107 to 115 MB.
The test starts SeaweedFS, and asks the same of a folder and of the bucket. One trap: a source that breaks off fails with `io.EOF`, which an uploader takes for the file's end.

## Large shards, and broken downloads

A backup that stands alone had one object for each shard, and S3 takes 10,000 parts: at 16 MiB each, it failed after uploading 156 GiB. Now a shard's file takes no more segments from 146 GiB on, and the rest lie beside it, one to a file.
Smaller backups, and all in folders, are as they were, so the last release still restores them. Parts that grow lost: the uploader holds six in memory, and some stores want them all alike.
It was tested with a place that takes 16,000 bytes a file, and not at 156 GiB.

The SDK repeats a request only until its reply begins, so one dropped connection ended a restore. A download now asks for the rest, under the same ETag, and gives up after a minute without a byte.
