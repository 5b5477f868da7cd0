# A gateway offers a stranger's lists by their digests

> Current. A gateway that restarts or takes over senders sends no labels that the shards already have.

## The problem

At full size, the survivor of two gateways acknowledged [160 pushes a second for 25 s](sharing-senders.md), of 750. Its goroutines showed 617 pushes waiting for a decoder, and none for a server.
A push of 143 new pieces took over 5 ms of a core, where a known one takes 0.5. Of the decoders' 24.7 s in that profile, zstd had 7.6, checking labels 4.2, and searching for sublists 2.9. The search can find nothing for a stranger.
The shards then inflated and hashed each list, only to find that they had it: its digest is a hash of the labels, and so the same from every gateway.

## What we weighed

| option | |
| --- | --- |
| zstd without entropy coding, or none | At most a third of the time, for more bytes in the network and the log. Not built |
| Gateways tell each other their tables | Fingerprints have a seed for each process, on purpose, and gateways do not know each other. Not built |
| Offer every new list by its digest | Each new pod would cost its push a second round trip. Not built |
| **Offer when most of a push is new, and its middle piece is in no known list** | Chosen. What a shard lacks is sent in the second pass that there already was for a forgotten list |

If the shards lack most of an offer, its origin gets none for 10 s, so a new cluster pays twice for few pushes. The first and the last piece are never offered, since a request's end mostly cuts them.
Labels that are short and in order, as nearly all are, are now checked in one pass, with one look at their UTF-8. Any others take the old way, which has all the refusals, and a fuzz test compares the two.

## Measured

`BenchmarkFleet` in `receive`, in ns of CPU for a sample, in three alternate runs on three cores of a busy machine.

| | before | after |
| --- | --- | --- |
| `10 senders taken over`, both changes | 3,053, 2,891, 2,869 | 957, 911, 852 |
| `new pieces`, which the shards lack too: the check of labels by itself | 2,693, 2,799, 2,882 | 2,754, 2,446, 2,064 |

**What it costs.** The benchmark's server has every list. A real shard has one that was made of [sublists](sublists.md) under another digest, so most pushes of a stranger are decoded a second time, for a piece or two, and wait for a second verdict.

## A push of known pieces

Two smaller things stood out in the same run. Bodies were 29% of all garbage, and now come from pools. Copying each skimmed series to its piece was a tenth of decoding, nearly all in waits for memory:
143 arrays, which had left the caches since the last push. A piece now borrows its series where they were skimmed, and copies them only if it gets more.
Together they took `BenchmarkFleet/16_queues` from 262, 243 and 246 ns to 228, 216 and 213. Of the rest, snappy is a third, and [stays the library's](two-libraries.md).
