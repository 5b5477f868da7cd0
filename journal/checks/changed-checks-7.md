# A second reading of the checks and limits that changed with the new roster, alert policy, notifier and recording rules

> The oracles, upgrade tests and limits of 0.4.0: which checks are weaker, and which limits lack a twin.

A fault test may be replaced only by one as strict, and a limit needs two worlds that send the same bytes. This reads the changes from `58391f9b` to `01822abd` for both, and changes nothing.
A finding comes from reading unless it says that something was run. *Declared* means that the change's author had pointed it out.

## The enumeration is green only where it is known to be

By default `TestWorlds` plays 25 worlds each of 6 of its 21 families, and four of those without the worlds that relabel or drop a series. `pair`, `collectors` and `imports` are not among them.
Run with `-family all -sample 200`, **94 of 4,200 worlds had a wrong answer, in 14 families.** With `-steady -sample 100`, at `61af7893`, 3 of 2,100 had.
The known issue speaks only of a pair whose labels differ. These are outside it, and all failed at `61af7893`:

| world | the clean answer | why it is outside |
| --- | --- | --- |
| `replica:fo,lag=25 replica:or,phase=7` | lacks `x` at 89 | no label changes |
| `replica:or replica:od,phase=3 beside=3` | lacks `x` at 82 | likewise |
| `replica:rro,uplag=-4 replica:frr,phase=5,lag=25` | lacks `x` at 72, still when asked at 195 | likewise |
| `replica:do replica:ee,phase=7 wide=4 spread=5` | lacks `x` at 84 | a series ends, and no label changes |
| `collector:lr collector:lr,phase=3,lag=25` | lacks `x` at 81, still at 185 | two collectors |
| `import:orr,lag=0 replica:ffl,phase=7,joins=1` | lacks `x` at 96 | an import and one replica |

Whether the product or the oracle is wrong in each was not settled.
The oracle's `twins` says that it is the only excuse for a lacking series. `has` excuses by rule too, as do `lingers` and `untimed` for old values, and `indistinct` skips all checks of answers but one. None of those searches for a twin.

## Checks that are weaker

| check | what now passes | declared |
| --- | --- | --- |
| `tools/sim`: values | They are held to what the shard chose to show. A hidden sample is looked for only between a query's first and last steps, and not in the window before. A neighbour on either side excuses it, so a hole of just under two intervals is clean. `tools/faults` allows 1.55. | in part |
| `tools/sim`: names | One fall in a counter's merged samples, at any time in the run, excuses a name around each of its hidden samples. A clash or a disputed ending excuses more. | yes, but not how far |
| `tools/sim`: a shard's own markers | One need no longer be behind the seal, be its series' newest sample, or follow a value. | no |
| `tools/sim`: freshness, refused series | A host that catches up may hold the watermark for 3 minutes. More producers whose samples were refused may be named or counted. | yes |
| `tools/sim`: seeds | 16001244, 17700090, 29000091, 16005350 and fleet 31000989 are gone. Each had been allowed only one symptom. Run again, **17700090 passes**, and could be a plain test. The rest have their old symptoms. | yes |
| `tools/faults`: `keepShown` | For a host that ever had two collectors, the expected samples are cut down to the dump. A series may lack its beginning, its end or everything, since only the ordinal is audited by sender. Before, a scrape whose ordinal was saved had to be whole. For the loss of whole scrapes it is stricter. | no |
| `tools/faults/produced` | An OTLP series with under three samples may end after 5 minutes. The rule is about a resource's exports, and this counts one series' samples. | no |
| `tools/faults`: `upgrade` | It lost all of `oneOfManyLost`. The restart of all servers explains the outage, but `NobodyAbsent` went too, so it no longer demands that an upgrade names no healthy host. The first gateway is never upgraded. | only the outage |
| `TestReplicasOfUntidySendersAgreeWheneverTheyRestart` | 1 seed of 900 records for 4 of 1,800, though with more senders and restarts. Run with 4 seeds, it passes in 17 s. | yes |
| `TestASpoolWithoutItsNotes...`, `TestAFailureOfAStampedSeries...HaveNoNotes` | The lines that took the notes away are gone, so neither tests what its name says. Old spools without notes still open. | no |
| `BenchmarkRoster` in `internal/ruler` | `b606ff00` cut `expr:` out of two of its rules. Run, it panics. | no |
| `TestAnEstimateWaitsForItsOwnGroup` | The old script's page is held back. The depot's true share was under the threshold, so this is defensible. | yes |
| `TestWhatTheNewPodsDoStillPagesDuringADeploy` | It pages a step later if a host has died. | yes |
| `TestAPushedContainerThatEndsWithoutAMarkerIsNotNamed` | It became a plain test by gaining a count in its input. The input without one is gone from it. | no |
| `tools/absence`: an export ends what it leaves out | It no longer says whether the group is withheld. | yes |
| `tools/judge` | It excuses a host that nobody has heard yet, accepts either of two cuts where a host is unsettled, and has more excuses for coverage. Only skimmed. | no |

## Limits whose proof does not hold

| limit | what is lacking |
| --- | --- |
| [senders-that-cannot-be-told-apart](../limits/senders-that-cannot-be-told-apart.md) | No twin. Its test has only the case that was fixed. With a counter of no known type, `up` still shows two schedules. And batches now have an `Origin`, which differs unless the two share a proxy. |
| [an-edge-that-looks-like-a-copy](../limits/an-edge-that-looks-like-a-copy.md) | The test compares parsed series. Two senders have two origins, and one has one. The twin needs a shared proxy, which the limit does not say. The dead agent's limit does say so. |
| [pair-at-a-change-of-interval](../limits/pair-at-a-change-of-interval.md) | The twin has only a raised interval, and only up to the next scrape. The old test's lowered interval, which loses scrapes, is gone with no twin. |
| [an-ending-in-the-millisecond-of-a-failure](../bugs/fixed/completeness/an-ending-in-the-millisecond-of-a-failure.md) | It holds for a target with no earlier `up`. The limit says any target, but one whose earlier turns all arrived, at other times than the series', has sent other bytes. |
| [a-sign-off-soon-after-a-move](../bugs/fixed/completeness/a-sign-off-soon-after-a-move.md) | One world, and no comparison. A Prometheus that drops a job goes on sending its others, and one that is cut off does not. |
| [one-sample-withholds-nothing](../limits/one-sample-withholds-nothing.md) | It is shown only for a sender with no `up` and no count. The limit has no such condition. |
| [one-paused-host-holds-up-a-tiny-fleet](../bugs/open/one-paused-host-holds-up-a-tiny-fleet.md) | The twin holds, but not for a write token that passes for eight collectors. A `KnownIssue` test of this entry also remains. |

[restarts-end-cuts](../limits/restarts-end-cuts.md) is a choice of cost, and its test was turned round to demand the refusal. Forged partials are such a choice too. Neither claims a twin.

Several twins differ only by samples that are marked as lost, so their comparison cannot fail, and the argument is the proof.
The argument holds for: losses that look healthy, the early sample, the moved turn, the stray sample, the split export, the imported job, the raised interval, the dead agent, the restore's marker,
the share of healthy targets, pods and jobs, the first contact, the wrong jump, two volumes that are rolled back, the hang-up, the cut-off server and the repeated push.

## Found sound

- `count(up == 0 or ok == 0) < 7` is a true page with six dead hosts.
- The line that left `.ci/run` is a test that now runs under the race detector.
- The tests of retention in `query` and `rawstore`, of suspension and of receipts keep or add to their assertions. Those deleted from `store` were about formats that are no longer written.
- All 39 patches in `tools/faults/testdata` apply. Whether each is still caught was not run.

## Not read

The tests that moved to `ruler/notify` were matched by name only. `ruler/{pin,recording}_test.go`, `ruler/rule`, `query/exchange_test.go`, the replacements of `coverage/partial_test.go`, `tools/upgrades`, the tests of `wire` and `server`,
most of `tools/judge` and `tools/e2e`, the canary's tests, `tools/worlds/{stage,world}`, and most files with under ten deleted lines were not read. Nor was the limit on servers that are paused together.
