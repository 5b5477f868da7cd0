# A recording rule can outlive its samples

A recording rule is a view, so its history ended with the raw samples, and an error budget over a year needed a year of every host's samples.
Now a rule with `vouch_retention` has its steps saved once they are too old for late samples, with who was absent and what was withheld, in the state that the rules already keep in the log.
That needed no new stream, file format or backup piece, and 400 days of 100 series at 5m take 81 MiB, which fits; the price is a limit of 128 MiB for all such rules together.

## Where the steps are kept

Only the last was built. The others were turned down on paper.

- *Write them back as a producer, into the shards.* The raw store drops whole segments, so a second retention means a second class of segments in
  compaction, scrubbing, borrowing and the limit on bytes. The roster would wait for that producer and name it, and not the hosts. Absences are no samples, and would need a place of their own anyway.
- *Keep summaries for longer.* They are a cache that may be shed and is not backed up, and a rule's outer operators are not in them.
- *A stream of their own, read from the log's disk through an index.* This has no limit from memory, and is **the next step if 128 MiB proves too small**. It needs a
  restore that keeps entries and not a snapshot, a place in backups that lack the stream, and a Raft group that clusters without such rules would pay for. Blocks are opaque bytes, so they can move there as they are.
- *In the ledger of the `alerts` stream.* The log replicates and scrubs it, a wiped or new server gets it with the rules, and a backup has it. An edit and a block are in one
  order, which settles which definition a step has. A block counts only if it follows the archive's last step and no edit has come since it was evaluated, so any server may write it, any number of times.

Each name has a server that goes first, and the others try after 5 s. A block has up to 240 steps, and at most a quarter of the time between `--max-late` and `--retention`.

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

`BenchmarkFourHundredDays` has 100 series at 5m with random values, which is the worst case. It ran twice, on a crowded machine.

| | |
| --- | --- |
| size | 7.4 bytes a point, 81 MiB |
| reading for a graph of 400 days, one series and all | 0.7 s and 1.0 s |
| encoding it for a snapshot of the ledger | 0.5 s |

Once, three real servers were filled to the limit by 120 rules at 1s. That took about 25 s, after which they refused further blocks and said why. A server then had 266 MiB resident,
against 63 with no archive. The backup was 171 MiB, since a snapshot is JSON. It restored in 19 s, and an archived sum had the same bits as before.

One series costs almost as much as all, since a block is decoded whole. Not measured: what writing a snapshot of a full archive to the log does to the delay of alerts, which share its stream.

**Checked** by asking 12 expressions on 6 grids at 3 values of `min_coverage`, first of the view and then of the archive: as it is, from a snapshot, after an edit and after a deletion
(`TestAnArchiveAnswersAsTheViewDidWhateverBecomesOfTheRule`). `TestARuleWithARetentionOutlivesItsSamples` takes three real servers through a kill, an edit, a wipe and a restore, until the raw samples have really gone.
