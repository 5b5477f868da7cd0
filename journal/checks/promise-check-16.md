# A tester's check of turns, exports and upgrades

> One sender a turn, `vouch export`, rolling upgrades and final backups on real processes under faults, with the second readings of changed tests.

A tester who wrote none of it had four cores of a busy machine. The rule of turns was being mended meanwhile, so each run took the newest commit, and few were repeated on the last. The scripts are not kept.

## The recorder, with pairs

It is that of [the last check](promise-check-15.md), unchanged. No acknowledged sample was lost, no scrape torn, and no reset faked. **The aim of twelve new seeds that hide no scrape was missed:** nine of twenty hid some. Those times were named.

| seeds | commits | result |
| --- | --- | --- |
| 180003, 4, 6, 7 | `85343383` to `b98eff6c` | Held. |
| 180008, 12, 13, 23, 24 | `0a1f163b` to `f3fb7b03` | Hid nothing. A time stayed named though some replica had every scrape (P123), as it did in seven of the runs below. |
| 180011, 22 | `6c9fa250`, `9d2cac81` | Hid nothing. A scrape filled a hole up to 2% nearer to the next than half an interval (P9), as in 180015. The rule has that slack, and the recorder none. |
| 180010, 14, 16 | `6c9fa250` to `d7027b21` | Hid a scrape that lies just before the owner's failure or hole, whose backlog came first. Answers for that time may have been clean, so the rule forbids it. The recorder has no such excuse. |
| 180001, 5, 9, 15 | `3903cbba` to `02977d69` | Hid one to five scrapes around a target's restart. |
| 180002 | `3903cbba` | Hid a good scrape that has the very timestamp of the other's failure. |
| 180021 | `9d2cac81` | **Hid ten scrapes of a collector that had no rival** (P8). It had lost its folder, and then got an older one back while all servers restarted. They are under `__sender__`. Also, an alert's episode was resolved a second time, with a later end (P86). Neither is traced. |
| 170002 once; 170004, 7 and 8 twice | `dad22abe` to `a558a442` | Each still hid scrapes, of those kinds. One P125 was a false alarm: empty answers from before a new host's first acknowledgement. |

## Real pairs

Two Prometheus 2.42 servers with three queues each scraped eight targets and a Pushgateway, beside a collector. Most runs also had a node exporter.

| faults | runs | one sender a turn | the rule before, `c15b754c` |
| --- | --- | --- | --- |
| a rolling restart; in four runs also crashes, failed scrapes and cuts, of one replica at a time | 8 | Nothing was wrong or paged. The Pushgateway's `up` stayed clean. | In one run, 24 torn points and 11 false alerts. |
| pauses of 3 to 9 s, of one replica at a time | 6 | Two early runs named a healthy host for 100 s or more, also for the time before. That is gone on `6c9fa250`, where **a Pushgateway's group was torn in a clean answer.** The three later runs had neither. | In one run, 47 torn points and a false alert. |
| a new label reaches one replica after the other | 1 | Named while they differed. | not run |
| both replicas at once; in two runs the servers too | 3 | `up == 0` paged in all, as the manual allows. A count of a replaced series paged falsely in one. Two hid scrapes. A clean empty answer changed in one, for an ended series that came back in a backlog. | not run |
| an upgrade from `7ea33814` after SIGKILL | 1 | The past had the same values. | |

The tear was of a target without an `up`. In a model of 600 such pairs with one pause each, 51 had it, and 333 under the rule before. Its author reports none since `f7dda82c`.
Of 180 fuzzed pairs, none had a mixed or changed answer, and two paged falsely, on `e956ef8a`.

**A healthy fleet is still named** in 1 to 5% of these answers, as it was before: for a Pushgateway's group that is deleted or changes hands, for a series that is replaced at a change of hands, and for a collector's `le="1.0"` beside the pair's `le="1"` after it restarts.

Of the reproductions of earlier bugs, 42 were picked by names that suggest senders, and run on `6c9fa250`. Forty passed, among them the rolling restart and the two relays. Two could not build the old release that they need. About 370 others were not run.

## Exports, upgrades and final backups

| subject | commit | input | result |
| --- | --- | --- | --- |
| export | `de304133` | Up to 1.8 million samples, with killed exporters, slow links, and servers killed, emptied and paused meanwhile | All nine folders had the values that were acknowledged, by `promtool`. The one gap was listed. |
| | | 200 recording rules; a deletion under way; a read of three minutes at a retention of one | Each rule had all its steps. Deleted series stopped at a block's edge. The slow read was whole, but no file expired in it. |
| rolling upgrade | `70f87aed` | The recorder, with each start on either of two releases, and `finalize` amid 87 faults | Seeds 190004 and 190005 held. |
| | | `finalize` at once with a backup, and with a join or an emptied disk on the old release | In all eight, it or the joiner was refused or waited, and nothing was lost. |
| strict logs | `704f7739` | About 370 rules, sets, drops, deletions and teams with invalid UTF-8, NUL, NaN and huge numbers | No server stopped, also after a kill and a restore. |
| final backup | `667e9770`, before its rebase | Four moves from 4 shards to 12, and four killed backups with a resume, under load and faults | Nothing was lost or named. |
| | `704f7739` | Ctrl-C, a second command, and two at once | No backup stayed final beside a cluster that took samples. **A deletion during the halt is acknowledged, and the backup lacks it.** The loser of two commands says that the cluster takes samples again, though the winner's halt stands. |

Not tried: restores and archives in an export's gaps, a stream through a server that is not ready, and records near 1 GiB.

Three earlier runs of the rolling upgrade failed by the tester's mistakes. The test release rounds values down, which the recorder rightly reported, so its gate was made idle. A founder on the new release founds the cluster in the new format, so old joiners were refused.
Alerts in three of the first final backups came of rules that were loaded before any sample. Four runs that loaded them later had none.

## Second readings

| change | verdict |
| --- | --- |
| The tests of `publish` for views, conflicts and late values were gone | Put back, for the new rule. That for views found 13 wrong worlds of 2,799, where the rule before has 544. They were mended. |
| So was its test that old history is stored once | Not ordered, and not back, since it fails. Of 720 samples, an import stored 415 twice and a replica all, where the rule before stays within 120. |
| `TestQueuesThatStall` lets a sample wait for 15 s | Narrowed to pairs. That excuse alone closed `a-pairs-new-series-waits`: its seed failed without it. |
| A raised interval may gain two scrapes; a pause may cost the other replica two; two pairs with the same names lose a turn | Not ordered. Reported to their author. |
| A series ends with its owner, also against an import; time that was clean is not filled | Ordered. |
| In `tools/worlds`: late pieces of returning series, a Pushgateway's removal, dated steps, holes in clean time, new hosts | Accepted. Worlds that only these clear are excused, and not mended. |
| A lone sample moved by half a second; a dark host's return moved onto its schedule | I objected, since each changes a workload to pass. The first is back. |
| A sample that format 4 or 5 had held is no longer shown | Accepted only if the test demands that its hole be named. |
| `isBeforeHandover` in the fault suite; the browser's wait in `c15b754c` | Accepted. The first needs a named gap, and that step's scrape still in a collector's hand. The second is stricter. |
| Unknown records stop a replica; archives' markers; the simulation's rivals and moved seeds | Each follows its decision. |
