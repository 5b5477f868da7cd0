# A second reading of the checks that changed after `22ef82ba`

> Bugs that were seeded behind the later changes to oracles, and two checks that were tightened.

Somebody who wrote none of the changes read each line that was changed or deleted in a test, an oracle, a fault scenario or CI.
A finding comes from reading unless it says that something was run. **Two checks were tightened.**

## Tightened

| check | what it had lost |
| --- | --- |
| `recover` in the log's world | It excused whatever the plan called unsure. A plan that was unsure of the whole log passed the tests of recoveries. The plan must now be sure of all that the survivor has applied. One unsure entry too many fails, and so does none at all. |
| the worlds' families `deletions` and `late` | They were excused for naming too much, which none of their default worlds does. The excuse is gone. Of 300 worlds of each, 8 do name too much, and that is [a known issue](../bugs/open/a-far-late-replica-names-its-host.md). |

## The simulation's oracle

A bug was seeded near each of its [four new allowances](../bugs/open/a-disturbed-host-is-named-for-too-long.md), and 40 seeds ran under the old oracle and the new. The same seeds failed under both, and none without a bug.

| allowance | seeded bug | seeds that fail |
| --- | --- | --- |
| an empty collector puts off no retirement | producers retire in half the time | 5 |
| pushes after a retirement have a usual delay | a usual delay is 20 s too long | 12 |
| a seal that is too far ahead is not taken | no seal ahead of the clock is taken | 4 |
| a refused series counts against its group | it counts against every group | none; two of the fleet's fixed tests and the tests of `internal/query` catch it |

Four seeds left `TestADisturbedHostIsNamedOnlyForWhatItLacks`, and must now pass. Only 40000689 does so by a fix. The other three do by the allowances. Mere caution still fails a fleet's seed, though only at its end.

## Looser, within the promises or a known issue

| check | verdict |
| --- | --- |
| the worlds' oracle | Its excuses need a deletion or a second reset, which only new worlds have. A series may be absent for an interval and a half after deleted time. A cut is repeated for the 15 minutes that are promised, and not across a deletion. |
| a failure in the first minute; a window over the start of lost time; a replaced gateway | Their fixes were undone, so they are expected to fail, as they were. |
| another ruler that says what it is | The test went with the fix, which was [undone](../limits/other-rulers-resolve-withheld-alerts.md). |
| a pair's backlog | The bound on reads is the same, but the cluster now holds the pair up. A pair that is behind for its own reasons was no longer played. It is again, as [a known issue](../bugs/fixed/pairs/a-pair-that-is-behind-by-itself-is-dear.md). |
| a sender's first piece; a target between two senders; a dark host's alert | Each passes for a part of its bug. The rest is still a known issue. |
| the routes' memory | Pushes have a bound of their own, of 160 MiB. The other routes keep theirs. |

## As strict, or stricter

| check | verdict |
| --- | --- |
| `TestTheLedgerHasADeletionBeforeThatIsAcknowledged` | It keeps files from being saved, so that the note stays to be seen. It fails if a deletion is acknowledged with no note, which was run. |
| `short-of-cores` | It has a pair on top of its three senders, and the same deadline. It was not run for this reading. |
| the other scenarios; CI | Only their order changes, and CI gains two scenarios. What runs beside the tests still fails the run. |
| the other tests that were expected to fail | Each demands the same or more. |

## Claims that the safe answer cannot be given

| claim | verdict |
| --- | --- |
| [two writers with one address and no `up`](../limits/senders-that-cannot-be-told-apart.md) | It stands. The twins send the same, and a fix was built and named healthy senders. |
| [a resent request](../bugs/open/a-pushed-target-with-its-own-timestamps-is-named.md) | One fix was tried and measured. |
| [a collector that is cut off](../limits/a-late-sender-of-an-ended-series.md) | The twins compare samples, and not when they came. The safe answer is possible, and names hosts whenever a redundant collector stops. |
| [a pair that slows down](../limits/pair-at-a-change-of-interval.md) | **The twins are alike only until the next scrape.** After that the time could be named, so this is a choice. |
| a new container; a raised interval; a Pushgateway on whole seconds | **Not shown.** Each entry names a fix that has not been tried. |
| relabelled containers; a split export; removed pushers after a restore; an edge's copy; a pod's last values | The new paragraphs are arguments, with no new twin or attempt. |

All of these are still listed as open.
