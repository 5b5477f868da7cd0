# The final check

> The checks repeated after the last fixes.

The fixes that the checks had called for could themselves have broken a promise.
So somebody who had written none of the code ran every check again, on a clean copy of the commit that was meant to be the last.
That found 2 more bugs, and after their fixes all 28 fault scenarios passed.

Made by someone who had written none of the code, on clean copies of two commits. Each check ran once on each, side by side on one
32-core machine (load average up to 51). `ef4647a` was meant to be the last. `364fca8` has the fix for what it showed.
One more fix followed, and the fault suite was [run again](#after-the-last-fix).

| check | `ef4647a` | `364fca8` |
| --- | --- | --- |
| `tools/faults`, 28 scenarios | 26 passed. **`stragglers` failed** (1), and **`full-disk` got no verdict** (2) | 27 passed. **`stragglers` failed** in another way (3) |
| `faults seeded` | 12 of 12 caught | three that `values` must catch, with the checker of `9c4112e`: all caught |
| `tools/sim`, 10,000 seeds | passed | passed |
| 100,000 expressions against Prometheus's engine | passed; 17 answers differ where the engine differs from itself | passed; 14 such |
| `tools/alerts -long`, with a real Alertmanager | 7 of 7 passed | 7 of 7 passed |
| the judge, 800 hosts, queries declared | 0 wrong of 1,000 checked, 0 samples lost or doubled, 99.8% from summaries, dashboards' p99 19 ms, 1.18 cores | 0 wrong, 0 lost or doubled, 99.9%, 21 ms, 1.20 cores |
| the same, learned in a warm-up of 3 minutes | 0 wrong of 1,000, 0 lost or doubled, 99.8%, 12 ms, 1.34 cores. The warm-up's first query was refused as overloaded | not run |
| 20,000 rules, after the rest had ended | not run | 120,000 of 120,000 steps decided in each phase. p99 under 0.75 s at rest and in the flood, under 5 s as a server is killed |

## What failed

1. **A pusher that stopped in mid-scrape was not missed in half of its groups**: `withheld`, 5 answers. A bug, fixed in `364fca8`
   with a test that failed before ([bugs.md](../bugs/fixed/before-0.4/bugs.md)).
2. **The checker did not finish `full-disk`.** It listed every combination of writes in flight before it tried the first, and was
   stopped after six minutes, at over 5 GB. Since `9c4112e` it tries the same combinations one at a time. The same record then passed
   in 3 s. A second reader found it as strict (below).
3. **`stragglers` failed `withheld` again**, in 16 answers. A frozen host was woken and frozen again within a millisecond. It took
   no scrape for 16 s, and then one that was not saved until later. Steps inside those 16 s were shown at `min_coverage=1`, with the host named as
   absent, and later ones were withheld. It seems to have sent a seal without samples as it woke, which the record cannot show.
   Vouch holds an absent producer complete up to its seal, and the check only up to `through`, its newest sample. No value was wrong and
   no sample lacking, so the check may be too strict; but a client cannot see a seal. The system was fixed in `eb3eca0`
   ([bugs.md](../bugs/fixed/before-0.4/bugs.md)), and the check left as it was.

## Passed, but worth knowing

- With one server lost, an ack took at most 7.7 s on the first commit, against the 10 s promised.
- In `write-storm` a healthy producer waited 28.5 s for an ack, and the watermark was 34 s old at p99. Nothing is fair between producers.
- With every disk full for 20 s, acks waited 29 s, and 79% of recurring questions were answered from summaries.
- The suite's fleet is 15 producers, and the judge's 800: stragglers among 5,000 were not part of this check. Nor was the
  ten-minute backfill (`-long`), or power loss, last tried at `e736226` ([real-machines.md](real-machines.md)).

Reading the checks beforehand found two more bugs, in `VouchBlind` and `stddev`: see [alerts.md](../decisions/alerts/alerts.md) and [simulation.md](../decisions/testing/simulation.md).

## After the last fix

Someone else, who had written none of the code or the checks, ran `tools/faults -parallel 10` once on a clean copy of `a77829b`.
**All 28 scenarios passed**, `stragglers` and `full-disk` among them. The race behind failure 3 is rare, so one pass is weak evidence
for its fix. The table's other checks were not repeated.

- With one server lost, an ack took at most 6.3 s, and at least 99.1% of recurring questions were answered from summaries.
- In `write-storm` an ack took 27.8 s, and the watermark was 31 s old at p99. In `full-disk`, 28.7 s and 34 s, with 84% from summaries.

The same person read two changes to the checker. These verdicts come from reading alone.

| change | at least as strict? |
| --- | --- |
| `9c4112e`: cuts one at a time | Yes, the same. It tries every combination of the queues' tails and no other, with no cap, and fails if none fits. |
| `161c624`: an old cut must equal the first answer | Stricter: it only adds a check. |
| `161c624`: scrapes just before a twin starts | Stricter in today's scenarios. But an answer given after a twin starts no longer vouches for any earlier scrape, so a scenario that also killed the first collector, or harmed its spool, could excuse more than before. `twins` does neither. |
| `161c624`: a withheld stretch at every step | Stricter for a stretch that runs forwards from one step to another, as Vouch's do. **Not for a malformed one**: an end between steps, or a stretch that ends before it starts, used to be tested and now is not. Every withheld step is still checked. |
| `161c624`: the largest entry, flipped lengths, OpenTelemetry's counter | Stricter: a harder input, more bits, one more assertion. |

**A second reading of `9a75ce7`** (twins). A fenced twin's scrape is not acknowledged, so no promise covers it for as long as its collector may hold it, which is
the 5 s between batches and not the 4 s that the check allowed. The new check also forbids an answer to lack scrapes of both twins, which the old one let pass. Accepted.

## The check of the second round

By someone who had written none of the system, nor of the suite until then. The promises were listed again from what the project had set out to do
and `docs/`. [guarantees.md](../../docs/guarantees.md) gained the backup, the pair and a fault in an overload, four things that are not promised, and more that nothing checks.

### `write-storm`'s `speed`: the test was wrong

In the record that failed ([faults-at-scale.md](../decisions/testing/faults-at-scale.md), 9), one of the client's two timers did not fire for a whole second, while the other fired 28 times.
A machine that stalls would stop both. So the storm was run **with no Vouch at all**: a sink for a gateway, and an idle HTTP server to time, on four cores.

| the storm's senders are | the slowest of 113 requests to the idle server, three runs |
| --- | --- |
| in the process that times | 879, 1,044, 290 ms |
| in a child | 5, 7, 4 ms |

Floods now come from a child, with the same functions, arguments and limits (`f0447c8`). That is stricter, since the bystander's p99 is added to the limit:
in `dashboards` it fell from 262 ms to 2, and the summaries' from 210 to 39. The old record cannot say how quick the servers were in those three seconds.

### New scenarios

| scenario | on `f0447c8` | a seeded bug |
| --- | --- | --- |
| `storm-kill`, `many-storm-kill` | passed: acks within 6.4 and 6.2 s, all recurring questions from summaries, nobody absent | none |
| `pair` | passed: 455 answers, all within one sample | the gateway forgets the replica: caught, 420 sightings |
| `backup` | **its first draft failed `saved`**, and then passed twice | the backup takes an old checkpoint: **not caught at first**, then 2,190 sightings |

- The draft was wrong. It read the restored cluster at once, when the watermark stood half a second short of the last samples, which were rightly not shown.
  It now waits until the watermark has passed, and demands the same samples.
- The seeded bug had no old checkpoint to take, so early in a run. An earlier backup now leaves some.

### Changed tests, read a second time

| change | as strict? |
| --- | --- |
| `70e1873`: `trim()` asks each server about the logs that it holds | Stricter on three servers, where it asked only one. But a held shard that the status left out passed. **Now** it must be listed. |
| `74543df`: the end-to-end rolling restart has four servers, not six | **No.** Each now lacks one shard of four, not half of them, and there are four restarts. It was cut for time and not for a failure. Only `rolling`, outside CI, still has six. Asking four ports in place of seven loses nothing, as no test there has more. |
| `TestNodeRecoversFromAPeer` cuts `segment-*` short | Yes: those files hold the samples now, and it still fails if it finds none, or if no image is fetched. |
| `ecb1773`: a scraping collector after a restore | Stricter: it demands the gap from both sources. Only its wait for a scrape is now `source=exact`. |
| `efa3c5b`: `absent-not-named.patch` | The same bug; only its context moved. |
| `ece9e3e`, `af45f2d`, `618c925`: ports, waits, and the test of access in parts | Compared by their removed lines, not read whole: helpers moved, and no limit that was seen changed. |

The other changes that authors listed have their verdicts above and in [faults-at-scale.md](../decisions/testing/faults-at-scale.md).

`71bd2c2` was read too. `TestANewServerTakesOverFromASnapshot` now looks for the dead server's 0 only after the 3 s in which every member counts as up: the old test was wrong there, and the demand is the same.
`TestAFleetDoesNotStampede` keeps its assertions, but **has lost the race detector**, and only `.ci/run` runs it, no longer `./test`.

### Power loss found a bug

On `bf87d72`, a power cut of all servers left the cluster down for good ([real-machines.md](real-machines.md)). The checker wrote the fix, `73ba13e`, and so is no independent judge of it.
Its test failed before, with the same messages from NATS as on the real machines, and passed three times of three after.

### The whole suite, once, on `73ba13e`

Built from an archive of that commit. Twelve scenarios at a time (load average up to 75), and then the nine with floods one at a time (12 to 20).

| check | result |
| --- | --- |
| the 46 scenarios without a flood | all passed |
| `-long depot`, ten minutes dark | passed: 26,314 answers, 20,438 with withheld groups |
| `tools/sim`, 10,000 seeds | passed |
| `write-storm`, `many-storm`, `write-flood`, `dashboards`, `cardinality` | passed: summary p99 21, 47, 18, 50 and 2 ms, the bystander's at most 4 |
| `storm-kill`, `many-storm-kill` | passed: acks within 6.3 s |
| **`query-flood`, `alerts-flood`** | **failed `speed`: 151 and 115 ms**, against 100 and the bystander's 1. Nothing else was broken |
| five servers all killed 8 times, with what the kernel had not written back cut off their files; 200,000 samples a second | passed: 14,869 answers, 54 million steady samples exact |
| the same load, killed twice, with 7 and then 13 copies emptied that had been trimmed past their snapshots | passed: 7,248 answers |

**The two failures are the system's**, and not a busy machine's, as was thought before. Every slow answer came while a query over every series for a day ran on that server, which stood still for up to 400 ms.
A trace of a lone server showed `engine.(*scan).run` holding one of the two cores for 388 ms without yielding, while a collector's worker held the other, probably waiting to stop it.

The last two rows stand in for power loss on one machine. Neither emptied all three copies of a shard, so **only its own test has run the fix in `skip.go`**, and it has not been on separate machines.
The older seeded bugs were not run again, and commits after `73ba13e` were not checked.

### After the fix for that, on `2ed606e`

Someone else fixed the scan, which copied its growing result in one piece. Run once each, at a load average of 11 to 18, **`query-flood` and `alerts-flood` passed**, with 41 and 83 ms.
The longest waits for an answer were still 448 and 485 ms, so stalls are rarer, and not gone.
Their fixer ran them too, at about the same time: 42 and 68 ms. The 46 scenarios without a flood **all passed** again, 16 at a time.
The power loss of all five machines **passed** on this commit, and ran the fix in `skip.go` ([real-machines.md](real-machines.md#after-the-fix)).
`write-storm`, `many-storm`, `write-flood` and `dashboards` passed with 24, 39, 24 and 29 ms. So did `cardinality`, `storm-kill` and `many-storm-kill`, which makes **all 55**.
**Not run on this commit**, for lack of time: `-long` and the simulation's seeds, which passed on `73ba13e`; and the older seeded bugs.

**Second readings, by someone who did not write the change.** `f0447c8` (floods in a child) keeps the functions, arguments and limits. `23212b5` adds scenarios and tightens `trimmed`.
`1dafcc4` orders acks and questions by measured bounds on the clocks, not by an allowance. `526f3a7` adds an earlier backup within the same 20 s, so that a stale checkpoint shows.
All four are accepted. The rolling restart that had shrunk to four servers was not as strict, and has six again. The audit of the whole fleet that did not wait for spools had no second reader.

## Second readings of the tests that lost their allowances

By someone who wrote none of these changes, from their diffs since `1f0335d`.

| change | as strict? |
| --- | --- |
| `e8bc0e3`: `tools/sim` allows `stddev` no 1e-12 between the sources | Stricter. What is left is the declared bound, which is 0 for its only variance, `stddev(load)`. |
| `e8bc0e3`, `e0a9f7a`: the query fuzz | Stricter: no 1e-9 on variances, no excuse from shuffled series, and `count_values` of a variance is no longer skipped. The grammar keeps all that it had, and gains `limitk` and variances of any vector. So each seed now means other expressions. |
| `e8bc0e3`: a refresh against exact data | Stricter: equal, and not within 1e-9. |
| `e8bc0e3`: strict coverage is final | Stricter: variances are checked. It passes over `limitk`, which was never generated before, and is shown whoever is absent, like `topk`. |
| `4e5684a`: a late histogram at an earlier cut | Stricter: the same case a minute wider, and another with a stale marker. |
| `190277f`: the seeds of the plan's decoder have format 2 | The same. With 1 they would be refused at the first field. |
| `12499f2`: `remoteraw`'s tests read samples with `engine.AppendSamples` | **No.** The handler uses it too, so its mistakes would be on both sides. They have their own loop again. |

The fuzz's oracle is Vouch's engine, which since `e0a9f7a` shares the arithmetic of `min`, `max` and variances with the summaries. So the fuzz cannot see a mistake in that
arithmetic, as it never could in sums. Prometheus's own suite and the tests of `internal/promql/summary` hold it to Prometheus.
The test of refreshes still left out `topk`, `bottomk` and variances. It takes them now, and passed 40 seeds.

### A test that asked too soon

Under the race detector on three crowded cores, `TestAScrapingCollectorCarriesOnAfterARestore` failed once. The collector took over 10 s to get a new seal to the restored server, and so was declared absent.
Its spool was in, which ended the test's wait. The answer named it, rightly, as `absent`: `gap` is only for one that is back and is waited for. The test demanded `gap` at once.
Now every answer must name it, and one from each source must come to say `gap`. [Its second reading](#second-readings-of-the-third-round) tightened it.

### Two scrapes in one millisecond

`a92c786`, read by someone who wrote neither it nor the collector. **Accepted.** In the failed record the thawed host was served scrapes 35 and 36 at 43.11365 and 43.11406 s. The first is stamped 43.113 and took 0.51 ms,
so the second all but surely had the same stamp, and the first value for a time stays. The old check demanded what the guarantees rule out. The excuse needs the scrape before to be saved, this one to be served
at most 1 ms after that stamp, and a thaw of that collector within one interval. It gives up only a real loss inside that millisecond, which no record could tell apart. `030ce7b` and `c88cf16` only add scenarios and demands.
`fe5305d` is accepted: `backlogs` keeps its three freezes of 25 s and gains three of 16 s, and `power-cut` ends early only once its failure is on record.
`8bb9c3e` changes one line of context in `spool-not-resent.patch`, and not the bug that it seeds.

### An oracle that forgave scrapes that grew too old

The simulation's oracle allowed a gap only where a collector had reported one, and forgave a scrape that was refused as too old. So it passed [a host that was sealed without them](../bugs/fixed/before-0.4/bugs.md), and failed the fix.
It now allows a gap at such a scrape, if it is above the last seal, and demands one. Seeds, workload and limits are the same. [Its second reading](#second-readings-of-the-third-round) accepted it.

## The check of the third round

By someone who had written none of the system. The promises were listed again from what the project had set out to do and from `docs/`. Three holes stood out.
`recovers` was judged **after the questions had stopped**, so it could not see dashboards starve a backfill. No scenario had a backfill that took time. And a power cut needed real machines.
Seven scenarios now cover those and the changes since. Each run below was made once, from an archive of its commit: about a dozen clusters at a time, and those that judge speed alone.

| | `501e501` | `926138b`, after the fixes for 1 and 2 | `88b17d5`, after the fix for 3 |
| --- | --- | --- | --- |
| the 46 old scenarios without a flood | **9 failed** (1, 4, 5) | **`renew` failed** (3) | passed |
| the 9 with one | passed; summary p99 2 to 62 ms | passed; 1 to 46 ms | passed; 1 to 49 ms |
| `silent-third` | **failed** (1) | passed | passed |
| `blackout` | **failed** (2), on crowded cores | passed: back in 72 s | passed: 87 s |
| `rollout` | **failed** (2), on crowded cores | passed: backfilled in 94 s, other panels' p99 41 ms | passed: 94 s, 44 ms |
| `power-cut`, `host-power-cut`, `backlogs`, `replace-torn` | passed; `backlogs` was a draft | passed | passed |
| `-long depot` | not run | passed: 26,406 answers | passed: 26,401 |
| `tools/sim`, 10,000 seeds | not run | passed | passed |

**All 62 passed on `88b17d5`.** No run showed a wrong number or lost an acknowledged sample.

1. **A silent server kept collectors from the others for 20 s**, so healthy hosts were declared absent. Once its other tries had failed, a request waited out the silent one. It showed as one absent host in `partition`, in the
   accident below. `silent-third` was written for it, and failed in all three of its rounds on a quiet disk, as on `1f0335d`. Fixed in `00591f7`.
2. **Backfill got 0.58 of two cores**, where `spare` promised one, because a long turn was charged twice. Summaries were back after 122 s in `blackout`, and not within the two minutes in `rollout`. Fixed in `f95d96c`.
   The panels cost about twice the work that their author had meant, and were left as they were. So `rollout` has little room, and may fail on a slower machine.
3. **A query whose shard moved away got a 422 with no reason**, twice: `explicit`. Fixed in `88b17d5` ([bugs.md](../bugs/fixed/before-0.4/bugs.md)). The race is rare, so its unit test is better evidence than one pass.
4. **Eight failed `outage`**, with waits of 13 to 56 s: `kill`, `pause`, `partition`, `one-way`, `flip`, `wipe-trimmed`, `old-disk` and `alerts-partition`. Six of them failed `summaries` too. The first seven stalled in the same 40 s, in which 27 GB of
   small files were being deleted from the one disk that all servers share. The eighth had a shard without a leader for 10 s, three minutes later, when the disk was slow again. From then on a probe timed fsync: under 1 ms as a rule, and about 65 ms
   for seconds on end, as during a large build. The promise is for one lost server, and not for three slow disks besides. That cause is inferred from the times, and was not reproduced. Nothing was changed for it.
5. **`stragglers` failed `saved`, and the test was wrong**: see [above](#two-scrapes-in-one-millisecond). The same record passes the corrected check.

### The new scenarios can fail

| scenario | shown by |
| --- | --- |
| `silent-third`, `blackout`, `rollout` | `501e501`, above |
| `replace-torn` | `1f0335d`, which still had nine moves to go after five minutes |
| `power-cut` | the seeded `no-fsync`, whose cluster never came back. On `501e501` copies of three shards were emptied past their snapshots, and recovered. But **`1f0335d` passed it**, which has the bug there: meeting that takes luck |
| `host-power-cut` | the seeded `empty-segment-fatal`: all three hosts had an empty segment |
| `backlogs` | the seeded `sent-batch-joined`, 135 lost scrapes. **Not caught at first**: servers were frozen for longer than a request lasts, so none was answered late. Shorter freezes were added |

A fourth seeded bug, a joined batch with only its first part's partials, was caught by neither `blackout` nor `backlogs`, and was dropped: the shard repairs any step that has no partial.
The first draft of `power-cut` had no steady load and passed on `1f0335d` and `501e501`. The older seeded bugs were not run again.

### Passed, but worth knowing

- After `blackout` the light panels were refused for about a minute too, along with the heavy ones.
- Two servers that restart beside a silent third take 10 s to be ready, and pushers then waited 6 s more. After a power cut two servers took 10 to 41 s to recover.
- While `rollout` backfills, one producer's turn takes about a second, and an ack took up to 5.6 s.
- A collector spools only when it cuts its next batch, so a kill can lose 10 s of unacknowledged scrapes. [guarantees.md](../../docs/guarantees.md) said 5. This is from reading.
- Fifteen producers never fill a shard's 32 invitations, so here no knock is refused for want of one. Only `internal/store` and `tools/scale` try that.

### Second readings of the third round

Every test file that lost a line between `1f0335d` and `88b17d5` was read, with `tools/sim` and `tools/scale/check`. The verdicts [above](#second-readings-of-the-tests-that-lost-their-allowances) stand. Renames and new signatures are left out.

| change | as strict? |
| --- | --- |
| `shardlog`: `snapshot()` asks until one is taken | Yes. It only prepares a scenario, and still fails if none is ever taken. |
| `shardlog`: two scenarios' bodies became helpers | The same statements in the same order, and each has a harder twin now. |
| `natsdisk`: `CheckStreams(dir, true)` | Yes: that is the old behaviour, and the other has a test of its own. |
| `ruler`: rule files are written by renaming | The same demands. It no longer meets a half-written file by chance, which it never asserted anything about. |
| `shardtest` answers knocks, and reads with `engine.AppendSamples` | Yes: a knock holds no samples, and collectors do not use that function. |
| the scale audit waits for the watermark before it settles a scrape | Stricter: an answer for an earlier time used to pass for "not saved". |
| `ad2769f`: forged partials | Stricter: three cases, and each must be refused. The old test still passes too. |
| `TestAGroupComesBackAfterItsLabelsWerePruned` sends every 5 s | Yes: the group is idle for as long, and a collector is tried as well. |
| `7bb2c02`: the simulation's oracle | Yes. It allows a gap only at scrapes that it has itself seen refused, and now demands one there. |
| `6e76c25`: a collector after a restore | The old test was wrong. But the new one demanded the refusal only once the state was `gap`. **Now** it does at every try (`75c7ef9`). |

### Second readings of the last changes

By someone who wrote none of them, from reading alone. Nothing was built or run.

- **`6e76c25` with `75c7ef9`** is correct. Every try must name the collector and refuse the incomplete sum. Only the word `gap` may come later, and demanding it at once was wrong.
- **`5bb7c66`** is correct, and is the only change to `tools/faults` since `fe5305d`. It adds three seeded bugs, which apply and do what they say, and loosens nothing.
  `no-fsync` is caught by `recovers`, so it does not show that `power-cut` would notice a lost acknowledged write.
- **`07d6128`** is correct and stricter. A scrape is settled only once the watermark has reached it. Hosts that stay behind, and an audit that runs out of time, are broken promises.
- **`c6fcc88`** changes no verdict, and is right to leave loopback out. But **its report is less strict**: `partOf` drops every outage within a named fault, whichever server it is of.
  So an unplanned crash then is no longer marked, and neither is a server that never comes back ("is gone" is dated at its last reading). The latter at least should be kept.
- **`countEmptyVotes`**, read against nats-server 2.15.3: no way was found to lose an acknowledged entry with one lost disk.
  A group has at most the old and the desired peers, since NATS refuses a second move during one and a cancelled move goes back. Vouch changes one holder at a time,
  or two if a move is redirected and a holder is lost as well. That makes four or five voters, of which three are a majority. In a group of three the call is refused.
  An empty vote is safe because the guard admits a member that lost its disk only after its peers have committed in every group without it. `--force-join` waives that.
  The bound of five comes from the planner alone: nothing checks it at the call, and NATS would keep a quorum of three among six for five minutes.

### The yardstick, on `926138b`

Three servers, in turn with the baseline `86b719d` and with Prometheus's recording rules, three runs each on a machine that ran nothing else. [performance.md](../../docs/performance.md) has every run.
Later commits were not timed.

| medians | baseline | `926138b` | the peer | aim |
| --- | --- | --- | --- | --- |
| cores | 6.09 | 3.32 | 9.74 | 0.75 of the peer's: met, 0.34 |
| peak RSS, GiB | 19.9 | 7.1 | 5.9 | twice the peer's: met, 1.20 |
| dashboard p99, ms | 19.1 | 12.6 | 13.5 | half the peer's: **missed**, 0.93 |
| the same at eight times the queries | 24.9 | 14.3 | | 100: met |
| CPU for each added query, ms | 0.69 | 0.52 | | 0.5: **missed**, in two runs of three |

All 720 answers of `926138b` that were checked were right, and no sample was lost or doubled. Of the peer's 124 random answers that could be judged, 35 were silently partial.

The scale report's dropping of outages inside a named fault (`c6fcc88`) was taken back after its second reading, since it could hide a crash. The committed plots were drawn with it.

### Second readings of `526f3a7` and `afd8d23`

By reading alone, **`526f3a7`** is at least as strict, as its earlier second reading (`1f0335d`) also found: the kill, the restore and the demands are unchanged, and a stale checkpoint can now show, though the kill comes later by the time the added backup takes and no longer hits a cluster's first backup.
**`afd8d23`**, which was mentioned above but had no second reading on record, is stricter: six servers, each holding only half of the shards, are restarted, questioned and audited in place of four, with the same checks and limits.
Its `underLoad` now asks on seven ports, not four, so the unchanged floor of 20 checked answers is shared among more servers.
