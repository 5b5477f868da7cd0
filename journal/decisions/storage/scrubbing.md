# Repairing damage by content

> Current. Repairing a damaged file from replicas whose files are all different.

One flipped bit on each of a shard's three replicas, in different places, stopped the cluster for good, because the only repair was to throw a
replica away and copy another. Now a read that meets damage borrows just those series and times from another replica, and the file is written anew
in the background. With a bit flipped in most files of all three replicas, no sample was lost, doubled or shown early in any run in which one sound copy of it was left.

## Why not copy bytes

Replicas checkpoint and merge at different times, and number their series as they please, so no two have a file in common. Making their files equal
would mean putting every checkpoint and merge in the log, and the slowest disk would then set the pace of all. So samples are asked for by labels and time.

## As of which position

A peer may be further along the log. Its late samples, if we took them early, would show at cuts from before they came. Worse, when their own record
was applied here they would be found saved already, and this replica would call them a replay while the others called them a revision. So the peer
answers as of **our** published position, through the masks that it keeps for cuts anyway. Two rules follow.

- A repaired file joins the list only while no checkpoint is under way, since that one may be of an earlier position.
- A file that may hold samples of the record in hand is not repaired until that is published.

### A lender that has restarted

At first a peer had masks only for the last 15 minutes since it started, and a replica further behind was to fetch a whole snapshot. The fault scenario `rot` found the hole in that, in 2 runs of 11.
All three servers crashed. Two replayed the log from an early checkpoint, and came to a late batch whose series was damaged on both. The third had the series, but had started from a later checkpoint and so had no mask.
Its snapshot was refused for damage elsewhere, which it could not repair before the other two had caught up. No answer was wrong and every sample was on some disk, but the shard stayed down for good.

| option | why or why not |
| --- | --- |
| Lend without a mask, and look for the later samples in the log | A sample in a later record may be new or a replay, and only the verdict says which |
| Install the damaged snapshot, and fill it from the receiver's old files | Those lack the records between the two checkpoints |
| Lend only for producers with no late batch since | The record that needs the loan is often just such a batch |
| **The borrower cuts at its own newest time for the producer, and the lender saves its list of late batches with each checkpoint** | Chosen. The list is kept for as long as the log has those records, so a long outage does not expire it either |

[lend.go](../../../internal/roster/lend.go) has it. The list adds at most 8 MiB to a checkpoint. A replica still needs a snapshot if its position is before a deletion, or before what fitted in that list.

## What was weighed

| option | why not |
| --- | --- |
| Pass the whole query to another replica | With different damage on all three, each fails it. Borrowing inside the read also serves summaries and the log's own look-ups, with no code in either |
| Parity beside each file | It repairs a bit with no peer, but not a lost file or a dead sector range, so peers are needed anyway |
| Checksum every file at each start | That was done for the newest GiB. It made a start slower and found nothing that a read would not |

## What each kind of damage costs

| damaged | what is borrowed |
| --- | --- |
| a series' bytes | that series, for the time of that file: at most a day |
| a part's directory | up to 64 series, likewise |
| a segment's index, or the manifest with its catalog | nothing: each is on disk twice |
| both indexes, or a file that is gone | every series, for the time of that file |
| both manifests | a snapshot |

Samples are lost only where these overlap on all three. Each lender says where its own holes are, so the borrower knows that for certain. The span is then
recorded as lost, and queries that need it are refused. The log goes on: each replica gets the same remainder from the others, and so decides alike.

The scrubber reads past the page cache, which would otherwise vouch for a disk that it has not looked at, at 8 MiB/s: 100 GB in four hours.

## Limits

- The unit is a series in a file. Three different bits of one series' one day, one on each replica, lose that day of it.
- While a replica is away, damage that the other two share is not declared lost, since it may have the samples. If the log needs them, the shard waits.
