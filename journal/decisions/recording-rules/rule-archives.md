# A recording rule can outlive its samples

> Replaced by [tiles](tiles.md). Recording rules that outlive their samples.

[Tiles](tiles.md) replaced this design in 0.4.

A recording rule is a view, so its history ended with the raw samples, and an error budget over a year needed a year of every host's samples.
Now a rule with `vouch_retention` has its steps saved once they are too old for late samples, with who was absent and what was withheld, in files that every server has and the log lists.
They were first kept in memory, up to 128 MiB in all; as files they have no limit, and with 400 days of 100 series a snapshot of the rules' state takes 0.3 ms, not 500.

## Where the steps are kept

The last two were built. The others were turned down on paper.

- *Write them back as a producer, into the shards.* The raw store drops whole segments, so a second retention means a second class of segments in
  compaction, scrubbing, borrowing and the limit on bytes. The roster would wait for that producer and name it, and not the hosts. Absences are no samples, and would need a place of their own anyway.
- *Keep summaries for longer.* They are a cache that may be shed and is not backed up, and a rule's outer operators are not in them.
- *A stream of their own that is never trimmed.* The log would replicate and scrub it for nothing. But a server replays its write-ahead log when it starts, and copies live entries when it compacts, so both would grow with the archive.
- *Files among a shard's checkpoints.* Those are already scrubbed, repaired and backed up. But a shard has only three owners, and any server must answer for a rule.
- *In the ledger of the `alerts` stream* (until `bdc9025`). It needed no new format, since the log replicates it and a backup has it. But the ledger is in every server's memory and in each of its
  snapshots, hence the limit. Three real servers reached that in 25 s with 120 rules at 1s, and then had 266 MiB resident each, against 63. **A past that cannot be made again must not be refused for want of memory.**
- *Files that never change, listed in that ledger* ([`filestore`](../../../internal/storage/filestore/filestore.go)). This keeps what was good in the ledger. An edit and a block are in one
  order, which settles which definition a step has. A block counts only if it follows the archive's last step and no edit has come since it was evaluated, so any server may write it, any number of times.

A file is synced on two servers before it is listed, as an entry of the log is. Its name has its checksum, so any copy will do. Each server checks one file every 2 s, and fetches what it lacks or finds damaged. It is not ready until it
has them all, and a server that is leaving waits for that. A backup has the files beside the ledger.

The hard part was deleting. A server that is behind the log sees a file that its ledger does not list, and cannot tell garbage from one that is about to be listed. A grace period would have rested on its clock and its lag. So the name also has
a deadline, after which the ledger refuses to list it. A server that has applied any later record knows for certain.

Each name has a server that goes first, and the others try after 5 s. A block has up to 240 steps, and at most a quarter of the time between `--max-late` and `--retention`. It joins the last file while that is small, so 400 days are some 160 files.

## When archiving is stuck

A query took the steps after the last block from the rule's view. If archiving had been stuck for longer than the retention, the samples of the oldest of those steps were gone, and the view answered for them with nothing, or with
a rate over part of its window. The only sign was the usual warning about retention, which a reader of a 400-day rule has no reason to heed. It was the same for a rule that had never got its first block.

Such steps are now a gap like any other: they are withheld, and the certificate says for which times. So are those of a file that no server has. `TestStepsThatExpireWhileArchivingIsStuckAreWithheld` and `TestAFileThatNoServerHasIsAGap` show both.

## When a query reads the archive

Our first thought was "only where the raw samples are gone". But then an edit would change the last 15 days on the screen, and each of those steps would
change back as it crossed the retention. So an archived step always comes from the archive. The price is that such a rule says "can no longer be verified" from about a day back.

We also thought of expanding a name to `(view and on () vector(time()) > T) or archived`. The view would still be evaluated over the whole range, and would
name, withhold and warn for steps that it does not supply. So the view is asked separately for the recent steps, in the very form of a block, and the query runs over both as if they had been recorded.
The parts have different cuts, so the answer gives none.

An instant selector gets the rule's last step, resampled to the query's own times. A lookback would not do: after an edit of the interval from 5m to 15s, no one length is right for both parts.

## Coverage without producers

Coverage is judged on the outermost aggregation, over producers that an archive no longer has. So a block stores the verdicts on the rule's own groups, and whatever is computed
from a withheld group is withheld. `sum(r)` over fifty depots with one dark is answered from the view, and withheld from the archive. That is the safe side, and `min_coverage=0` gives the number.

Storing only each group's coverage is not enough, because a group may always lack one producer unless `min_coverage` is 1. A block has the verdicts for the cluster's default and for 1, and other values get the stricter.

Steps are archived only while all of their window is within `--retention`, even if older samples happen to be left. The roster forgets absences by that setting, and without them a low number would look clean.

## Measured

`BenchmarkFourHundredDays` has 100 series at 5m with random values, which is the worst case. It ran on a crowded machine, and the columns at different times.

| | in the ledger | in files |
| --- | --- | --- |
| size | 7.4 bytes a point, 81 MiB of memory | the same on disk, in 160 files |
| reading for a graph of 400 days, one series and all | 0.7 s and 1.0 s | 1.0 s and 1.4 s |
| encoding a snapshot of the ledger | 500 ms | 0.3 ms |

One series costs almost as much as all, since a block is decoded whole. An index of each file's series would be the next step.

**Checked** by asking 12 expressions on 6 grids at 3 values of `min_coverage`, first of the view and then of the archive: as it is, from a snapshot, after an edit and after a deletion
(`TestAnArchiveAnswersAsTheViewDidWhateverBecomesOfTheRule`). `TestARuleWithARetentionOutlivesItsSamples` takes three real servers through a kill, an edit, a wipe, a damaged file and a restore, until the raw samples have really gone.
