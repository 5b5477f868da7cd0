# Checks that were changed, third reading

> And for those of the third batch of fixes.

Each row is the verdict of somebody who did not write the change.

| check | verdict |
| --- | --- |
| The ledger's `Removed` | Looser, and rightly. It moves a sign-off by at most 10 s, only once its target has really gone, and excuses only samples that were never acknowledged. |
| The ledger's `Marked` | The marker is sound: it is taken only for a series that its target had left out. But every marker of a shard also counted as a failure, which allowed withholding for 15 minutes from then, even if the series had ended. Now only that of a live series does. That change of its reader's passed the usual seeds and 300 more. |
| `addTwin` | As strict. It draws the same random numbers, and changes only a twin that would have written its sibling's very series. Two senders of one series are left to the tests of pairs. |
| The client of `tools/scale` | Stricter. Every query now reaches a server, where one beyond 4,096 in flight was failed unsent. A failure counts as before. |
| `click` in `tools/browser` | As strict about the page. A click that hits is never repeated, and a button that stays covered fails. It passes one that is covered only for a moment, which the old one caught by luck alone. Verify is pressed with the mouse again. |
| The order in `FuzzMovesAreSafeAndEndInBalance` | As strict in each run, and it hides nothing: [the failure that the map's order found](../bugs/fixed/replication/a-drain-lost-its-only-heir.md) was fixed first, and has a test of its own. CI now tries the same 30 runs each time. A minute of fuzzing, 1,195 runs, found nothing. |
| `TestAnOutageJustAfterAReloadIsNamedFromItsFirstScrape` and `TestASeriesThatGoesJustAfterItsSampleWasLostIsNamedForThat` | As strict. Each has its old history, and now fails on what was the known issue's symptom. |
| `TestASeriesThatOnlyADelayedRequestHasIsEnded` | The history changed, and rightly: the old request was sealed at 90 s, which a collector that died at 69 s cannot send. The old one is kept, and asserts the naming that is right for a collector that was still alive. The new one asks sooner, in 132 variants, and fails without the fix. |
| `TestAServerWhoseClocksBothStoodStillMisleadsNoCollector` | Stricter. It passes on what a reply now says of its server, and also wants the host's time unmoved. Nothing checked that a real server sends that, without which it is believed at once. `TestAServerThatTellsTheTimeSaysWhoItIs` now does. |
| `TestRedatingMovesAllButWhatTargetsHaveDated`, `noted` in `internal/wire/batch`, and the fake network of `internal/collector/uplink` | As strict, or stricter: they cover the new fields as well. The network says nothing of the time unless a test asks it to, so the older tests run as before. |
| `TestIncidents` | Stricter: a restore no longer excuses a page, and false pages are compared by name. That alone let a false resolve come more often than Prometheus's, so its reader has put the comparison of their numbers back beside it. |
| `afterWaiting`, `TestALongQueueOfConfirmationsHoldsNoPageUp` and the known issue on rules that need raw samples | As strict. A rule that summaries answer is now confirmed however long it has waited, so both need one that they do not answer. The first still fails if the wait is ignored. The step is now an earlier one, at which the host's rate is fading; the old step and rule pass too. |
| The plain tests of a busy exact path, of another shard's lost time, and of an import that no server saw | Stricter than the known issues that they were. Each fails with its fix taken out. The first and the last were rewritten, and their old bodies pass as they were. |
| `TestAnotherFoldersRuleFileOfTheSameNameReplacesNoneUnasked` | Stricter. It has only gained steps, which leave the cluster as they found it. |
| `TestAHoleBehindLateSamplesOfASeriesThatHadEndedIsNamed` | As strict. It asks the same of the same samples, and now must pass. |
| `TestAnEndingThatCoincidesWithAnothersFailureIsNotNamed` | It shows what is left, which is the time while the failure lasts. What it asked before, a strict answer after the recovery, is asserted by `TestAnothersFailureIsHeldAgainstAMarkerUntilAllOfItsTimeHaveRecovered`, though two minutes after it and not 35 s. |
| The two tests of one bad disk in `log/consensus` that were known issues | Stricter. They assert what they showed before, one of them on eight seeds, and the cluster must then settle. `calm` is the end of `storm`, moved as it was. |
| `TestAClientCanTellThatAnEditMayHaveBeenLost` | It asked for a changed plan, and now asks the package for its doubt, so nothing showed that a client is told. `TestAGatewayTellsEmptiedFoundersWhatTheyHaveLost` now reads that from a server's status. |
| The test of a made-up receipt, now `TestAHostTellsEmptiedFoundersWhatTheyHaveLostOnlyWithTheirSignature` | Stricter for hosts, with real processes and two forgers. A write token can still make one up, which is among the known issues. `TestAReceiptShowsThatAllFoundersHaveLostTheirDisks` only gained a demand. |
| The second change to the ledger's `Marked` | Stricter. The failures that it notes are a part of those that it noted before, and it owes the same markers. |
| `tools/hostile` in CI | Stricter, at half the memory and with a limit on the median. The servers are now told the limit, so CI no longer tries them without `--memory`. |
| `TestANodeThatWasSuspendedNeedsANewTick` | It had lost format 5, which takes another path to its lease. It now runs in both. |
| The promise check's script for `--retention-bytes` | Stricter about samples, which have lost their tenth of slack. The file `reserve` that it now leaves out holds none. |
| The promise check's script for dark hosts | Its rules load 12 s later, and still over half a minute before the first fault, with the same demands. It no longer covers the steps before a series' first sample, which [are not promised](../../docs/guarantees.md). |
| The promise check's script for rollbacks | It now runs `vouch recover` where the servers notice the rollback themselves, and demands that this succeeds. The wait is the safe outcome, and the demands on answers are the same in all its cases. |
| `TestOneHostThatIsRefusedAllTheTimeDoesNotPauseAbsenceForLong` | As strict for one host, and it fails without the bound on a few. But its endless pause for two hosts was all that kept the hosts in their sender's queue from paging, and nothing took its place. [That was a bug](../bugs/fixed/alerts/hosts-behind-a-few-refused-ones-paged.md), which has a test of its own now. |
| `TestAReceiptShowsThatTheOnlyVolumeWasRolledBack` | Stricter: one true receipt must be enough, and one that was made up names nothing. It fails if the answer about the signature is ignored. |
| `TestAHostTellsEmptiedFoundersWhatTheyHaveLostOnlyWithTheirSignature`, for the known issue on a receipt that was made up | Stricter. The old one only showed the bug. This one has two real hosts forge together, and fails if any signature is believed. It forges a loss before the founding and not after a recovery, but every loss passes the same check. |
| `importHistory` in `tools/sim` | Stricter. Half of the imports of a target with its own timestamps now end at its first scrape, which the oracle had been spared. It draws the same random numbers. |
| `produce` in `tools/sim` | Looser, and rightly. A sample that was never scraped, of a target that has yet to show that it dates its samples, is due at its scrape and not up to a third of an interval before, since nothing could tell the cluster of that. It is still owed, and the draws are the same. |
| The naive twin of coverage | As strict as before about what it had. For the times between a producer's stays in a group it shares `eachStay` and `between` with the real code, so there it checks only the counting, and `TestAHostThatComesBackMakesNoOutageGood` checks those two. It excused a replaced producer by only what the query's windows lack, which failed 4 seeds of 300 by its own fault, and is mended. Seed 177 then still differed, [also by its fault](../bugs/fixed/completeness/a-dead-host-was-complete-in-a-join.md). |
| `TestAnOutageStaysWithheldOnceTheJoinsPartnerIsForgotten` and `TestAProducerStaysCompleteAtOldStepsOnceItIsForgotten` | Stricter. They assert what was their symptom, the first from both sources, and both fail without the lookup. |
| The plan's text in `TestSummariesAnswerANewTextInAFlood`, the new joins in `internal/query/coverage`, and the two tests of the lookup's cache | Only added to. Each fails with its fix taken out. |
| The seeded bug `revoked-lease-used` | Stricter. It changes one lease where it changed two, and `many-no-log` caught it again, by 44 wrong values. |
| The exemption in `TestWhatIsMissingIsNamedInWhateverOrderTheRestArrives` | Stricter. It excuses only a series that was given up twice running, where once was enough, and four seeds are added. With the roster's change taken out, two of those fail, and four of the first 3,000. Of 12,000 new seeds one fails, 705684: among 31 series, two lost turns just after a failure are named as overdue, where in order they are failing. That [has since been fixed](../bugs/fixed/completeness/a-late-failure-ended-at-its-last-zero.md). |
| The silence of a lost collector in `tools/sim` | Looser, and rightly: no shard can know a host complete beyond its last seal. The ledger takes that from the acknowledgements, and not from the roster. It moved 5 of 123 silences in the usual untidy fleets and the seeds that once failed, by at most 63 s. It only allows naming and withholding, and excuses no value. A collector whose seals stalled for no reason just before it was lost would now pass. |
| The twin's `excuse` in `FuzzWhatIsWithheldIsThatOfTheNaiveTwin` | As strict: it still demands equal results. The old twin saw only the absences inside the query's windows, so its verdict on a step depended on the range around it. Two bugs that were seeded in the count's excuse each fail most of the first ten seeds, and 120 new seeds pass. Both sides call `Replacement.gone`, so it does not check that, and did not before. |
| `TestAViewWithNewGroupsAtEveryStepIsFilledInPieces` | As strict about memory and answers, and it fails without the bound on a job's states, at 731 MiB. In simulated time it no longer shows, as it did in passing, that this view keeps to the limit on one evaluation. |
| `TestACostlyViewIsShedBeforeItHasBeenComputedInFull` | The same demands, and it fails without the probe, at 20 evaluations. Its view is three times as heavy, which is easier to notice, but the race detector had slowed the old one too. It no longer looks for races. CI names it, so it still runs. |
| The seeded bug `reboot-trusted` | The same bug: only a line of its context has changed. |
| `TestIncidents`, with the numbers put back | Stricter than either earlier form, since it demands both. A name counts once and a false resolve each time, so a repeated resolve can still hide behind another false page of Prometheus's, as it always could. This was read, and not run. |
| `TestOneHostThatIsRefusedAllTheTimeDoesNotPauseAbsenceForLong`, read again | The demands for one host are unchanged. The endless pause has moved from two hosts to nine, as the fix meant, and two and eight are held between bounds. It fails without the bound on one host, and without that on a few. |
