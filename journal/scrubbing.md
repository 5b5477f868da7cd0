# Repairing damage by content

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

A replica that is so far behind that its peers have no mask for its position fetches a whole snapshot, as it did before.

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
