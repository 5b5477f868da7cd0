# A tester's check of held views, mends, catching up and the bucket

> The redesigns of serving, leases and history on real processes under faults, with the second readings of changed checks.

A tester who wrote none of them read their diffs, and had three to seven cores of a busy machine. They were landing meanwhile, so each run took the newest commit.
**No run showed a loss or a wrong value in them.** One older wrong answer was found and [fixed](../bugs/fixed/completeness/a-slow-producer-was-down-before-it-was-missing.md).

## What they promise, and what held them to it

| promise | check |
| --- | --- |
| A held view follows late samples, imports and deletions, though its writer dies or freezes. | the recorder's panels; the fuzzer |
| A mend passes over only what is withheld, and no cache keeps that. | the fuzzer; the recorder's repeats from raw samples |
| A host is `catching_up` only after an absence, for 30 s at most, and what is shown has all its acknowledged samples. | the recorder's depots |
| The exact path gives what the engine gives over all saved samples, at any cut. | the fuzzer; the recorder |
| A late sample is on every server once it is acknowledged, also with a hub. | the recorder on 6 and 7 servers |
| A rule that sleeps decides each step once. | the recorder's pages; `alerts-pause` |
| A day reads the same before, during and after its move. | the bucket's script |

## The recorder

[This patch](recorder-incidents.patch) goes on top of [the last](recorder-0.6.patch), and adds load, but no excuse. Five viewers open panels that nobody has asked for, and each late sample or deletion is read back through those on all servers.
Two depots go dark and drain slowly, while one or two of their hosts flap and get late samples.

| seed | commit | servers | faults | answers | result |
| --- | --- | --- | --- | --- | --- |
| 260001 | `d2ab175a` | 3 | 36, of all kinds | 10,263 | Held. |
| 260002 | `6f1f4e34` | 3 | 54 | 4,196 | A pair stayed named once, though its replicas had every scrape (P123). |
| 260003 | `6a3e9483` | 5 | 9 | 20,100 | Held. |
| 260004 | `ca7aa5c3` | 6 | 33 | 12,201 | Held. |
| 260005 | `31b72c25` | 6 | 10 | 20,338 | Held, with 1,301 namings as `catching_up`. |
| 260006 | `ab8e0efd` | 3 | 51, of all kinds | 21,175 | 638 such namings. A pair was named needlessly once. One scrape of a standby's backlog stayed hidden (P9, P124). |
| 260007 | `a43e2335` | 7 | 48 | 6,934 | Held, with 83 such namings. |
| 260008 | `2b2324de` | 4 | 25, of all kinds | 13,395 | 90 such namings. Pairs were named needlessly three times. |
| 260009 | `a2ed713e` | 5 | 33 | 6,061 | 98 such namings. A pair was named needlessly once, and one of its scrapes stayed hidden. |

Each hidden scrape lies under a second after the owner's last before a hole, and the answers that were read named its host. So every run with pairs failed. Both kinds of breach are those of [the last check](promise-check-16.md).

**The first four runs never named a host as `catching_up`,** so they show nothing about it. That takes eight hosts of one shard between two rounds, and the depots' senders were too few or came back apart. A depot now has one sender, and the runs have 2 to 4 shards.

## A fuzzer

`TestPanelsAgreeWithRawSamplesThroughAnIncident` in `query` has 44 hosts, so that groups are shown without some. Hosts and depots go dark, queues stall, and the past is changed, while the writers are often behind.
Each answer must equal that from raw samples at its cut, then and later. At `min_coverage=0` it must also equal the engine's over all that was saved.

It grew as the code did, and passed about 870 seeds in all. Its last form passed 250 on `ab8e0efd`, with 38,555 answers from summaries and 3,809 namings as `catching_up`.
It passed 200 more on `7445dcb4`. With a results cache that keeps spared points, one seed of six fails. Its first failures were its own: an instant vector has no order.

## The bucket

`bucket.py`, in the same patch, imports into old days and deletes from them while they move to a folder. It holds remote reads and graphs to its ledger. It ran on two builds of the bucket's branch, before that had landed.
Four runs had 308 moves, 141 imports and 58 acknowledged deletions. Of the changes, 73 were made as an upload began, some with the uploader frozen. Servers were killed, paused, cut off, emptied, rolled back, damaged, added and removed.
All 637 reads and 675 graphs that were answered were right, and every day moved in the end. So it was in a shorter run on `7445dcb4`, with 52 moves.

Not tried: S3, `vouch recover`, full disks, pairs, rules over moved time, and who is named on moved days.

## Other checks

| check | commit | result |
| --- | --- | --- |
| `tools/faults`: `prefetch-delete`, `alerts-pause`, `many-summarizers` | `ab8e0efd` | Passed. |
| `returns`, `summarizer-kill` | `ab8e0efd` | Each failed only for want of an answer that was summarized on the spot, since a cheap first look is now exact. Their author has changed that check, and both passed on `a2ed713e`. |
| Seeds 2600000 to 2600299 of the simulation | `6333310f` | Four fail, as they do on `4f36dc75`. One was the wrong answer above. In 2600127 and 2600186 a group is withheld needlessly, and in 2600292 a gap is named needlessly. Those are not traced. |
| 50 new seeds of `TestReturns` | `a2ed713e` | Passed. |
| Reproductions of known losses, wrong answers, pages and guards | about `6333310f` | All 16 pass. |

## Second readings

| change | verdict |
| --- | --- |
| The judge: a named host of a pair owes only whole scrapes | Ordered. The judge no longer shows that the pieces can be read under `__sender__` meanwhile, but the recorder does. |
| `TestQueuesThatStall` takes a marker that is a millisecond early | Accepted for markers alone. An answer for just that millisecond can tell. |
| The judge, the fault suite and the simulation excuse `catching_up` | Narrowed. They excused withholding for a host that was named in any state, and now only for one that is absent, down or catching up. |
| The fault suite: an undeclared panel may be summarized only when it recurs | Accepted. It follows held views, and the same change holds hosts that catch up to arithmetic. |
| The judge polls less, and has several transports and a faster parser | No check changes. Its last drain can begin up to a second later. |
| Heartbeats for each receiver, with a list of lost nodes | Safe by reading: to leave out an echo or a name only delays a revocation. |
| The lease's tests follow that change | They assert the same. |
| While many hosts return, a sender that is always over 45 s late counts as missing up to 26 s earlier | No check changed, and it was not run here. It has no backlog, so this withholds a little more than was ordered. Reported to its author. |

## The judge's history

The full tests then found the judge calling hosts wrongly named as `catching_up`, one second after their six minutes of history had been acknowledged. Its ledger took the history to have been there for ever.
A history's late pushes, but each host's first, now count as a backlog for the same 30 s. A second reader agreed, and asked for a test and for a smoke run that outlasts those 30 s. Both were added afterwards, and not read again.
A refusal in that time is still counted as unexcused.
