# The retention goes through the log

> Current. Making replicas and summaries agree on what has gone.

Each replica dropped its own files at its own times. So beyond the retention two exact answers could differ, and [summaries counted samples that had gone](../../bugs/fixed/storage/summaries-outlive-the-retention.md).
That entry has four fixes that were tried and failed. Splicing several senders added a second need: the roster reads saved samples, and must find the same ones on every replica.

## Two times

An expiry record carries both, and both are in the raw store's checkpoint.

| time | meaning | who proposes it |
| --- | --- | --- |
| the floor | No read shows a sample before it. | Any replica that has a whole file beyond `--retention`. Or else it is the least that all owners have dropped for room. |
| whole from | No replica drops a sample from this time on. | Any replica that wants to drop a file for room. It waits for the record. |

The plan was one time for both. Then one server's `--retention-bytes 1` would have erased the history on all three, where today the others keep it, and backups come from them.
The price of two is that answers differ, with a warning, for the time that only some replicas have dropped. A full disk still drops without the log, which could not be written then.

## An expiry is a deletion

The plan also put the horizon into the cut. That proved needless. A cut is a position, and [deletions](deletion.md) already make everything that was worked out from some samples invalid from a position on:
summaries, collectors' partials, the results cache, mirrors and reads that are under way. So an expiry notes a deletion of all series, and needs no tombstone, only a number that reads compare with.
An older cut that reads the expired time is refused, as after any deletion.

Three costs showed on reading the code, and none has been measured at scale:

- A deletion emptied the results cache from its first time on, which for an expiry is the whole cache, and had every rule rechecked. Both now ask whether they read that far back.
- Hiding the old time as a pane would have switched off the [window caches](long-windows.md) of every window that is longer than the retention. The caches now leave that time out themselves.
- Such a window's summaries are computed anew at each rise. With a rise for each file of each replica, a large shard would have one every hour or so. So it is due only at multiples of a 24th of the retention, which costs up to 4% more disk.

On four real servers with `--retention 60s`, declared windows of 20 s, 10 minutes and 2 hours were asked for four minutes, through 17 horizons.
All 2,010 answers came from summaries, and each equalled the exact answer at its cut on every server.

One wrong guess: hiding only the series whose wanted times reach below the floor. Histograms are read from a little earlier, for their reset hints, so a repair brought 13 hidden samples back from a peer.

## Imports and the limit on size

A file is as new as its newest sample, so files with imported history and one live sample [outlasted newer files](../../bugs/fixed/storage/an-import-pushes-newer-samples-out.md).
Writing old samples to files of their own was rejected: merges take neighbours, and the two kinds would alternate. Refusing imports that do not fit is not enough, since live samples fill the room later.
So before a file goes for room, any file that begins over an hour earlier is written anew without its oldest part. Imports are refused too, from seven eighths of the limit, so that the operator learns of it.

## A spool may be as old as the retention

A collector's spool holds days, but `--max-late` took one, so a longer outage lost scrapes that were safe on disk. A longer default would also keep ended series in memory for that long.
Imports already reach back to the retention by looking in the raw store, so resent batches now do the same, up to 30 days. The price is that a host's token can add to its own history for that long.
