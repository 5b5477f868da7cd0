# Histories

> Current. Telling apart two uses of the same log positions.

A restore or a recovery uses log positions again for other records, so whatever is kept by position can pass for current while it lacks acknowledged samples.
We give each such run of the log a random name, its *history*, let a server live in only one, and check the name at the four places where state comes in from outside.
That is four checks, against the eleven kinds of state that are kept by position and would each have needed their own.

## The four doors

| door | how it is named | on a mismatch |
| --- | --- | --- |
| the store's folder | an empty file, `history-CLUSTER-ID` | a replica is kept if the log says that this history inherits its checkpoint, and else set aside |
| other servers | a header on each request, and the topic of each announcement | the request fails; the announcement is not heard |
| cuts | eight bytes of the cut | `cut_expired` |
| backups | `backup.json`, and each request for a piece | the backup fails rather than mix pieces |

Everything else is in memory: mirrors, leases, results caches, the horizon, the plan and the alerts' ledger, whose snapshots are in their logs. When the log learns of a
new history, the server starts afresh within its process. That takes as long as a restart, and happens only when an operator has already given up a majority.

A folder of another *cluster* is not set aside: the server stops, and says so. That is what a cluster looks like whose logs are all lost while its stores are not, and carrying on would answer
"no series" for all that it ever had. A restore keeps the backup's cluster, so an old folder heals by itself.

## What else was weighed

- **The history in every position.** Positions would be pairs, in the roster, the tables, the leases, the feeds and the caches. Each comparison would be a place to forget it, and the hot paths would pay.
- **A fingerprint of the record at each checkpoint**, as Raft compares terms. It needs nothing from the log, but a trimmed log cannot confirm it, and mirrors and cuts would each need one for every position that they keep.
- **Resetting mirrors when the log goes back.** It mends the one symptom, and only while the new history is still shorter than the old. A mirror does now refuse a lease from such a tick, as a second line of defence.
- **The name inside the file.** A flipped bit would then have set aside a good store. A file's name is covered by the file system's own checksums.

## A wrong guess

We took it that the log's guard already set an old log aside after a restore. It compared counts that rise each second, so it did only if the restored cluster had run longer than the old one.
The outside reproduction passed by that accident, and the project's own test, which is quicker, did not.
