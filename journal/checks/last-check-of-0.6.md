# The last check of 0.6

> Every result on the frozen commit, what a rehearsal found before it, and the second readings.

Somebody who wrote none of the system checked `968dbe71`, once. **It found one wrong answer, which 0.5 has too:** [an unconfirmed read spoils later answers about a recorded name](../bugs/fixed/recording-rules/an-unconfirmed-read-spoils-a-recorded-name.md). It was fixed afterwards in `97f63ea1`, on which nothing here was run.
No acknowledged sample was lost. [Five seeds of the simulation, one answer of the fault suite and one run of the recorder](seven-failures.md) are not traced, and may be wrong answers.

**The machine was overloaded, and not all of the check was run.** I had planned for 31 idle cores, and began the seeded bugs too near the rest. The host then took 20 to 55% of the cores' time, and the load was 75 to 250.
So nothing here shows speed. Failures of naming or progress may be the machine's. Whatever was run twice has both results here.

## What is promised, and what held it

These are the brief's and [the guarantees'](../../docs/guarantees.md), with what 0.6 adds. The recorder is that of [the last check](promise-check-17.md), with [one more patch](recorder-upgrades.patch), which adds load and checks but no excuse.

| promise | held to it by |
| --- | --- |
| An acknowledged sample is saved once, and is in every later answer on any server. That now rests on [a lagging server's promise](../decisions/replication/promises.md). | the recorder, on 3 to 9 servers and through the gateways; the fault suite |
| An answer is exact or within its bound, at one cut and one plan, from summaries, held views, mends or raw samples. | the same; the simulation; the judge |
| Whoever is missing is named, and nothing missing becomes a zero or an empty success. Nobody is named without cause. | the same; the reproductions |
| A host is `catching_up` for 30 s at most, and what is shown has all its acknowledged samples. | the recorder's depots |
| Each scrape of a pair is one sender's, whole. A clean answer never changes, and each sample is under its `__sender__`. | the recorder; `tools/worlds`; `realpair.py` |
| No page is lost, false or sent twice. | the recorder; `tools/alerts -long` |
| Only `vouch init` founds a cluster, and it recovers within two minutes. | the recorder; the fault suite |
| An upgrade from 0.5 keeps the past. Later ones roll, and go back until they are finalized. | `realpair.py`; the recorder's `--upgrade-from` and `--next` |
| A day reads the same, and names the same hosts, before and after its move. A bucket in trouble refuses, and is never partial. | `bucket.py`, on SeaweedFS and on a folder |

`realpair.py` upgrades three servers of `7ea33814` by the manual, while two Prometheus 2.42 servers scrape 61 targets and a collector two. It compares about 95 answers about the past on each server, and each replica's samples with its own storage.
With `--next`, each start is on either of two releases, and half-way the upgrade is finalized amid the faults. The later release has another format and other summaries, but its gate is idle.
`bucket.py` now also freezes, restarts and cuts off the S3 server, or damages objects for a while. It compares values and names with those of a server that has no bucket.

## Results

| check | result |
| --- | --- |
| the recorder, twelve new seeds in all its shapes, with no `--allow` | Three held. Nine failed, as below. **Two hid scrapes,** one of them a pair's, and named them. |
| the recorder, for catching up: 280013 on seven servers, 280014 on three | Both held. |
| the recorder, through a rolling upgrade: 280015 without pairs, 280016 with | Both held, and were finalized amid the faults. |
| `realpair.py`, after SIGTERM and after SIGKILL | Both passed. The past was the same, and no scrape was torn or under the wrong sender. |
| `bucket.py`, on a folder twice and on SeaweedFS three times | No wrong read, graph or naming in 331 moves. In two runs days stayed due, since SeaweedFS could not find its volumes after a restart. Those stayed on the disks. The third had no restarts, and passed. |
| the judge, `fleet.yaml --scale 0.125 --declare --senders 1000 --pairs --ruler` | It exits with 0. All checked answers were right, and no sample or page was lost or false. **It did not report `held`:** a dashboard's p99 was 1.7 s, at a load of up to 200. A second run was stopped for lack of time. |
| the fault suite, of 96 scenarios | 84 passed. `clocks` failed: [a named pusher's group was shown](seven-failures.md) at `min_coverage=1`, in one answer of 3,311. Not run, since each needs about ten idle cores: `blackout`, `rollout`, `query-flood`, `dashboards`, `cardinality`, `alerts-flood`, `write-flood`, `write-storm`, `many-storm`, `storm-kill`, `many-storm-kill`. |
| its 40 seeded bugs, on `a92ec6f0` | 39 were caught. `mirror-without-lease` was not. A mirror's promise now probably refuses what that bug would answer, but I did not show that. |
| `tools/alerts -long` | **Once, and not ten times.** It passed, and so did a run on `9d21573d`. With 19 incidents at once, which was my mistake, twelve lacked ports or began late. All 19 passed in three processes. |
| the simulation, seeds 2800000 to 2801999 | 31 failed. In 26 a host was named, a group withheld or a watermark held needlessly, and those were not traced one by one. [Five may be worse.](seven-failures.md) |
| `tools/worlds -family all -several -sample 770 -seed 280000` | Of 24,654 worlds, none has a wrong answer or a loss. It fails all the same: 466 name a host needlessly, and 92 take over slowly. |
| 411 reproductions of earlier bugs | 406 passed, with all of losses, wrong answers, pages and guards. Two failed, as below. Three that need a large fleet on idle cores were not run. |
| the older reproductions | All 10 of hostile clients passed. Of the 20 on promises, 16 passed, and time ran out for the rest. On `75c25985` 19 had passed, all but `bit_rot one`. |

### The recorder's twelve seeds

| seed | shape | result |
| --- | --- | --- |
| 280001 | the default | P8. A collector's first two scrapes after it lost its folder are hidden, just before one that failed. They are under its `__sender__`, and the host was named. That is like [a rival's scrape](../bugs/open/a-rivals-scrape-can-stay-hidden.md). |
| 280002 | six servers | P87. The "false" page came 42 s after the load had stopped, so it was true. |
| 280003 | a short retention | P26, as [is known](../bugs/open/the-retention-ends-some-cuts.md). P1 and others: sums over a recorded name lack the step at the retention's edge, at `min_coverage=0`. The four answers that I read warn of the retention. That follows the new rule for expired inputs, which the recorder lacks. P48: an OTLP host was `limited` twice, which is not traced. |
| 280004 | a disaster | P57, by a marker that the restore had lost. P123: in the lost time, two scrapes of pairs are shown for some metrics only. The answers that I read name the host and warn. |
| 280005 | incremental backups, more shards | P9. A scrape of a pair's target that restarts stayed [hidden and named](../bugs/open/a-rivals-scrape-can-stay-hidden.md). Two scrapes are 0.48 intervals apart, which the rule allows and the recorder does not. |
| 280006 | zones, and servers that are given up | P87 as in 280002, by 35 s. P123: a pair was named needlessly once. |
| 280007 | an upgrade from 0.5 | Held. |
| 280008 | one zone at a time | Held. |
| 280009 | wrong clocks | Held. |
| 280010 | the basic load alone | P51. Only 64 of 135 undeclared queries came from summaries, and it wants half. Queries are now learned after ten minutes, which is longer than a run. That is the likely cause. |
| 280011 | nine servers | **P1, the wrong answer,** in nine answers of one server. P9: two scrapes 0.485 intervals apart. |
| 280012 | a large plan, and hosts that retire after 25 s | P35 and P125: pairs are not named after a silence, and their answers then change. In the seven answers that I read, the newest sample was 34 to 66 s old, so the host may have retired. But its backlog was arriving. [That is not traced.](seven-failures.md) |

### Reproductions that fail

| reproduction | why |
| --- | --- |
| `restore_withholds_a_pusher_for_five_minutes` | It wants the stale marker that a restore [no longer makes up](../bugs/fixed/completeness/a-restore-made-up-a-marker.md). The sum is shown, and warns. |
| `one_host_blocks_every_writer` | Honest readers got 503s, in three runs. The third printed why: the flood takes so long here that the only two hosts are absent by then, and the answer is refused as `incomplete`. So the readers were not kept out. |
| `bit_rot one`, in the rehearsal | Its query is refused before the bit flips, since a group whose hosts are all named is now withheld. With `min_coverage=0` both of its cases pass on the frozen commit. |

## What the rehearsal found

It ran on four crowded cores, on the commits from `46ae9285` on, while those could still be mended.

| found | by | outcome |
| --- | --- | --- |
| **An upgrade tore a pair's scrape, in a clean answer.** One target in two of the first four runs. | `realpair.py` | Fixed in `6ee8df59`. |
| **After an upgrade, one replica's samples were also shown under the other's `__sender__`,** until each server restarted. Six runs of nine. | `realpair.py` | Fixed in `0f15f17c`. |
| A rule that reads itself was refused for over 100 s, since each step of its history waited for a held view. 0.5 takes 18 s. | a reproduction | Fixed in `19ca683a`. |
| With one slow disk of three, 19 to 28% of acks took over a second, in three runs. In 0.5 none did. | a reproduction | Gone with the promises of `d019b62c`. |

The second was nearly missed. A restart cures it, so the folders of the failed runs were right, and I first blamed Prometheus's own queries. Only when its storage disagreed too did I read the code that says who has published a sample.

## Second readings

| change | verdict |
| --- | --- |
| `af2d4399`, the checkpoints of formats 6 and 7 | Right. A new test holds each series' first and last times in six fixtures to their samples. With the fix undone, 2,757 are wrong, in all four fixtures of those formats. |
| The deleted test of a deletion during a query's own computation | It had lost its check. `TestAMendThatADeletionOvertakesIsNotGiven` now has it, and fails without the guard. Held views got theirs in `ad4628d6`. |
| The deleted test of a query's budget | **Weaker.** A mend is not charged to its request. It is bounded by a size of its own, which has a test. |
| The deleted tests of orders, rests and giving way, in `query`, `slabs`, `store` and `ruler` | Their code is gone. That a backlog's reader sees all that was saved is held by the fuzzer of incidents. |
| `unplanned_test.go`, the summarizer's test, `stillshares_test.go` | Each has a successor that is as strict, or stricter. |
| A pair's backlog may read 1.5 times what it shows, where it had twice the reads of a punctual pair | Of cost only. A punctual pair must now read nothing. |
| `tools/sim/oracle/view.go` and `tools/scale` | Code has only moved, or is a benchmark's. |
| The fault suite counts a panel's second ask as "summarized on the spot" | It follows held views. Values are checked as before. |
| The recorder's patch for 0.6 | Each change is stricter. The next patch has the ordered excuse for `catching_up`, though its entry says "no excuse". That also covers a host that is absent again within the 30 s. |
| Promises in place of waiting for a lagging server | No hole by reading. Every read confirms its shards itself before it shares a cut. |
| A mirror's members are compared by what they say, and not by their private record of what they lack | Accepted, since every public field is compared. |
| A waiting viewer's cut may move forward; the judge's causes in two passes; ported seeded bugs | Each is as strict. |
