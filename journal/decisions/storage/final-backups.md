# A final backup loses nothing and names nothing

> Current. Halting a cluster for the backup that moves it to more shards.

## The problem

[More shards](more-shards.md) take a backup and a restore, and every restore named the time since its backup as lost. An operator who stopped the gateway first had every sample afterwards,
and still got "may have lost samples" on a 30-day query, and a `gap` for a host with every scrape. Nothing could tell the new cluster that the old one had acknowledged no more.

## The design

`vouch backup --final` puts a halt into every shard's log, and then copies as usual. A halted shard answers each batch with `Busy`, and its time stands still. To the roster that is an outage of all servers, so it needed no change.
Only the chosen options were built.

| question | chosen | the others, and why not |
| --- | --- | --- |
| Who stops the writes? | A record in each log, which checkpoints keep. | Servers that refuse at the door forget it in a restart, and one that is cut off never hears. |
| Does the halt take a checkpoint? | No. The backup asks for one after it, as always. | Checkpoints at the halt's own position would only serve a conversion that nobody needs yet. |
| What says that a backup is final? | `final.json`, written before the halt, and made void by `vouch resume` before that ends. | A field of the manifest: that is written last, so a backup under way could undo the voiding. The halt in the checkpoints alone: a resume cannot reach it. |
| How do replicas agree on that? | The first founder's reading is part of the cluster's history. | Each reading the file: a server without `--restore` has none, and the file may change in between. |
| A backup that fails? | It ends its halt. | A cluster that stays halted with nothing to restore helps nobody. |

A claim can outlive its truth: in a copy of the backup, or when the same backup is restored a second time, after the new cluster has taken samples. Collectors' receipts then show the loss, as after a rollback of all volumes.
They also nearly showed a false one. A cluster that names an earlier loss took any receipt of another history for proof that this had gone on, so the receipts of the cluster before a final backup are now judged by the log's silences alone.

## Other changes

At first a halt stopped only samples. [A tester](../../checks/promise-check-16.md) had a deletion acknowledged during one, and the restore revived its series in silence. The rule is now that whatever is acknowledged is in the backup.
So the dispatcher refuses each change, unless it is to the members, the format or the halt. It asks before the change, and again before it acknowledges that, since a halt may begin in between.

Servers learn of a halt from inventories, so the halt waits out a lease, 6 s, before the first piece is taken. That rests on inventories being fresh. A server that hears of no serving replica refuses changes.
A halt record in the logs of the plan and the rules would need no clock, but takes two more encodings, and was not built. A barrier in a shard's log for each change would stop edits whenever that shard is down.

## Checked

`tools/upgrades` runs three servers with one collector that scrapes and takes pushes. It halts them, kills and restarts them all, and restores from 2 shards into 6: every acknowledged sample is there, and the answer over the whole time is clean.
After a resume the same answer is clean on the old cluster, and warns on a restored one, both by the file alone and by receipts alone. Without the change to receipts, a second move failed its test with a false loss.

By hand, five servers with eight hosts were halted for 75 s. Nobody was absent, answers were refused as `stale`, and every scrape was there after the resume, and again after a move from 8 shards to 24.

## What is not covered

- Rules that a server reads from its own files, at a start or a signal, are still taken during a halt, and so are learned queries. The alerts' log has its usual break, so some notifications come again.
- The time for a large cluster was not measured. The aim was ten minutes for a million series.
