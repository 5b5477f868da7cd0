# Format 6: one set of rules, entered by one restart

> Current. One set of rules, entered by one restart.

That holds for the upgrades into formats 6 to 8. [Later ones roll](rolling-upgrades.md).

[Rolling upgrades](upgrades.md) need every build to apply a log exactly as the build before did, until all servers have been replaced.
So 154 conditions in 44 files chose between the rules of formats 4 and 5. To avoid a new format, an epoch had come to mean "confined", a sequence number "partial", and the end of a text "fails elsewhere".
Format 6 replaces most of the roster, and would have had to carry all of the old one, frozen, for a release.

Now a build has one set of rules. It reads older checkpoints and records, and all servers are restarted once.

## The problem that this leaves

A shard's state is a function of its log. Replicas take checkpoints at random times, so after a crash one may be at position 100 and another at 120, with the log at 150.
If each replays its own tail, records 101 to 120 are judged by the new rules on one and by the old rules on the other. With a pair of senders, the two then have different samples for good.

| option | verdict |
| --- | --- |
| freeze the old rules for one release | Rolls, but keeps two rosters. |
| demand a clean stop | A killed cluster could not be upgraded. And clean stops do not end at one position either. |
| share only a roster, and let each replica keep its raw samples | No copy. But the samples between two checkpoints are the old rules' choice, may be of any age, and cannot be told from repeats. Not built. |
| copy first, and serve once two replicas agree | Simple to reason about. But the outage lasts as long as copying every shard. |
| one replica converts and serves; the others mirror it while they copy | **Chosen.** |

## Who converts

The first plan was that the first claim in the log wins. That leaves the shard stuck if the winner's disk is lost before anybody has copied it, though two old checkpoints and the whole log are still there.

So the *last* claim wins. Nobody may apply a conversion record but its writer, who passes over earlier ones. Every other replica stops there and needs a checkpoint from beyond it.
Then any replica may convert at any time, and choosing one is only a way to save work. The newest checkpoint is chosen, since it leaves the fewest acknowledged records to the new rules.
A second conversion reopens the shard, so that no mirror or cache goes on from the first one's positions.

An owner used to answer only from its own replica. With different shards converted on different servers, no server would then have been ready until all copying was done. It now mirrors a shard while it waits, as in a move.

## What the new rules must not refuse

The tail was acknowledged. While it is replayed:

- A collector's batch that is out of sequence or fenced by the new count is saved as a resend.
- A batch may give only the digest of its series list. The converter keeps every list of the checkpoint and of the tail beside the roster, so that it does not matter when the new rules drop one.
- The limits on series and on label bytes are four times as high, since the new rules end fewer series. Lifting them altogether would let in a flood that the old rules had refused.
- Saved summaries of positions after the checkpoint are dropped. The old build wrote that file while it went on applying records.

## Servers of two versions

The log's greeting has the format, so old and new servers never share a log. A new server that finds an old one *waits* with its folder unchanged. Exiting was the first idea,
but a script that restarts all servers in turn would then leave the first ones dead. Once its folder is upgraded, a server ignores old ones, which stop by their own check.

## Measured

Both scenarios begin on a real build of `58391f9b`, with its collectors and gateways, under the recorder's load. Three runs each, the first before the new roster, on a loaded machine and with tiny shards:

| scenario | answers checked | wrong, or samples lost | longest wait for an answer | for an acknowledgement |
| --- | --- | --- | --- | --- |
| `upgrade`: five servers restarted in turn, a second apart | about 3,400 a run | 0 | 10.4 to 10.6 s | 10.9 to 11.9 s |
| `upgrade-killed`: three killed, one again while converting, one late | about 2,800 a run | 0 | 2.4 to 4.7 s | 3.6 to 7.6 s |

The second run of both failed: the encoding of a cut had changed, and one from before the upgrade was called invalid. It is now `cut_expired`.

`tools/upgrades` opens folders, backups and spools that `e4d012a` and `58391f9b` wrote. A test there with one late server could not work: unpacked folders are copies, so their servers rightly wait for all three.

## What it costs, and what is not covered

- Every shard crosses the network twice. That has not been timed with large shards. By arithmetic, a terabyte at 100 MB/s takes three hours, in which one replica does all of a shard's work, and the log is not trimmed until the first copy is whole.
- If the converter has a damaged segment, the others cannot copy it, and cannot lend to it while they are closed. So another converts in its place. If all three were damaged, one served and the others kept waiting, until [they learned to lend](../../bugs/fixed/operating/the-upgrade-stalled-on-three-damaged-replicas.md).
- The ledger of alerts needs no conversion: its snapshots are in its log, so every server starts from the same one. A decision of format 4 that is void by the new rules is made again.
