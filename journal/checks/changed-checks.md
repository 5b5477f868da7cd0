# A second reading of the checks that changed in 0.3.0

> A second reading of the checks that changed in 0.3.0, and which of them are weaker than they should be.

A check that is wrong may be replaced, but only by one as strict, and somebody who did not write the change must agree.
This is that reading, of the changes since `e4d012a`. It changed no check. A verdict comes from the code alone, unless it says that something was run.

## Weaker than they should be

All of these but `tools/hostile` have since been restored; see [the later reading](changed-checks-2.md).

| check | verdict |
| --- | --- |
| `held` in the simulation's oracle | The old check was wrong, as a slow scrape is now waited for. But the new one believes the collector's own `Held`, for as long as that is its stream's last batch, and grants 330 s where the roster ignores a larger claim. It would miss a watermark that is up to 330 s too old because a collector overstates `Held`, or because a dead one's is not forgotten. |
| `tools/hostile` in `.ci/run` | It did not run in CI before, so nothing is lost. But it runs without its limits on latency, and allows a process 12 GiB where the test's own limit is 6, for which no reason is recorded. CI would miss an attack that slows others by any amount short of failing them, or that doubles the memory. |
| `ALERTS` in the corpus | Its three queries were checked only under another name, since a selector on `ALERTS` saw nothing that was pushed. That has [since been fixed](../bugs/fixed/alerts/sent-alerts-are-hidden.md), and the test is again as it was. |
| the untidy fleets of `tools/sim` | They are new, and leave out the trouble `limits` because of a known issue. They would miss any bug that needs refused series together with a second job, a reload, an import or a target's own timestamps. |
| `TestManyFailingTargetsAreAllNamed` | It went from 10,000 targets to 100, and the test of cost that replaces it counts allocations for 1,000. Comparing each series with each failure would pass if it allocated nothing. It is now back at the old size. |
| `TestDamageThatACheckpointCoversCostsNothing` | It gains a recovery before the log is trimmed. But it now recovers through the server that has the checkpoint, and so would miss a plan that overlooks another server's. It now runs through another server too. |
| one server for each trial of `tools/absence` | The old trials were wrong to expect a write that was not yet acknowledged on every server at once. But a trial no longer compares servers at all, so one that names other producers than its peers is seen only by the trials that happen to ask it. Every check has since been made to ask all three. |

## As strict, or stricter

| check | verdict |
| --- | --- |
| pauses in `produced/owed.go` | The old check was wrong: a pause of over 1.5 intervals cannot be told from a loss, and is plain once its end has been sent. The excuse covers only that series and that time. |
| `twinHolds` | The old excuse was wrong to need a frozen twin, since a running one can be overtaken too. The new one needs the overtaking and is bound to its time, which the old one was not, and it has a test. |
| `recoverFrom` | It retries on one refusal, which is new and says to wait. Any other error fails at once, as before. |
| `power-cut-all` | Stricter: the two servers must now refuse until the third is back. Any failure counts as a refusal. CI has since been made to run it. |
| `prefetch-delete` | Stricter: failed replies are judged, and half of the sums must be answered. As before, it excuses `cut_expired` throughout, and does not demand that anything was prefetched. |
| the seeded patches | Those that were ported seed the same bugs, and all apply. Their scenarios were not run for this reading, so it does not show that they are still caught. |
| `fuzz_test.go` and the test of duplicate matches | Stricter: the exemption and the known issue are gone. The test was run with the fix taken out, and fails. It also passes in its earlier form, on 16 shards. |
| `TestARecordedNameHasWhatWasSentUnderItToo` | The test that it replaces asked for a warning that series were left out. This one asks for their values, and still for the warning where some are left out. |
| `signedOffBefore` | The old check was wrong to ask for series that a sign-off had ended. The excuse needs every scraped series to be signed off, with no sample since. |
| the oracle's excuse for refused samples | Stricter: each sample has its own span, where all were stretched into one. It still covers all of the producer's series. |
| the ledger's scraped markers and `Failed` | The end of a scraped series is now always owed, which the old ledger wrongly left out. `Failed` also allows withholding for 15 minutes from a failure's first scrape, and only untidy fleets set it. |
| the ledger's `Lag` | It widens the excuses by a third of an interval and 5 s, and a collector's silence by up to 30 s more. It is zero but for targets that date their own samples, which no earlier fleet had. |
| `wantByNextStep` in `tools/absence` | Stricter than the `await` that it replaces: raw samples must be right at once. The 16 s that `leftOut` now waits first give a learned query a step with a sample, and its assertions are the same. |
| `cutOf` and the test of a lost majority | They were wrong, since a learned instant query is answered at a step up to 15 s before the push. They now ask for raw samples, which they got before only by the phase of the clock. |
| `format_test.go` | The old batch was no longer one of the newest format. It is replaced by one that is, and by a sender's header. |
| `tools/scale` | Stricter: a collector's restart excuses nothing, hiding one absent host must be caught, and a skip fails in CI. |
| `backlogs_test.go` | Stricter: 3 minutes for 5, and the crowd of 300 is back. It takes 2m47s of simulated time, so the original 2 minutes cannot be met with the turns doubling every 30 s. |
| the uplink's storm by hosts' tokens | The case of one host is unchanged, and that of a thousand is new. |
| `TestTheRetentionFreesAFullDiskWithoutACheckpoint` | The old test asked for an error after a restart, which was the bug. The new one asks for as many samples and the same horizon, over two restarts. |
| `TestARuleOnUpSeesAHostThatDiedWithItsCollector` | Two pages come 15 s later, which is the recorded [cost of a fix](../bugs/fixed/alerts/pushed-targets-page-as-dead.md). The times are still exact. |

A skim of the other changes to tests found no further assertion removed, limit raised or skip added.

## Replaced since

These answer three of the verdicts above, or were found wrong by new seeds. They have yet to be read by somebody who did not write them.

| check | change |
| --- | --- |
| `held` | It is granted only while its collector is heard from, never beyond 330 s, and for no longer than the simulation knows the scrape to take. |
| the excuse for refused samples | It covers only the refused series, in the query's selectors and the group at hand. Refusals no longer stretch the producer's lost time. |
| the untidy fleets | They have `limits` again. |
| the ledger's `untimed` | A series has no interval until two samples have arrived. It used to look at the first two that were produced, which was too strict if the first was lost (9304319), and excused for good if the second was. |
| the ledger's `standing` | In an aggregated join, a producer is surely complete only if it has both sides. With one it adds nothing to the result (9401418). |
| `addTwin` | The twin of a pod in `west` is in `east`. It had the very same labels, so two senders wrote one series (9512119). |
| `importHistory` | A target that dates its samples has such dates in its history too. Otherwise a sample was owed before its series' usual interval had passed (9531041). |
| `account` | A target that went while its collector was down makes no empty scrape if that has other targets. The simulated collector then signed off, where a real one expects their scrapes (9702236). |
| tests of forgotten series | They leave no room for witnesses, so that their series are still forgotten. What they expect is unchanged. |
| the naive twin of coverage | It has the new rule that a producer is complete by the series that carry on. |

## The Helm chart

It was read, and not rendered. The template looks sound: the file without rules matches the pattern, and servers accept `groups: []`.
A `helm upgrade` that leaves out the value `rules` now removes every rule that came from the chart, where servers used to refuse the empty folder and keep them. [It is now refused](../bugs/fixed/operating/an-upgrade-of-the-chart-removed-every-rule.md).
