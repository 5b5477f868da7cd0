# Checks that were changed, second reading

> The same for the checks that were changed after that reading.

Each row is the verdict of somebody who did not write the change.

| check | verdict |
| --- | --- |
| The known issue of a rolled-back volume whose witness is emptied | It no longer demands that no position is used twice, which nothing that is left could ensure, but that a mark comes before the first. It still reads every replica from the start, and fails if two differ. It now has 24 seeds and any order of members. |
| `TestDamageThatACheckpointCoversCostsNothing` | Stricter. It has its two cases, and both again through another server. |
| The seeded bugs `old-disk-trusted`, `reboot-trusted` and `revoked-lease-used` | They seed the same bugs. The last also lengthens the lease on the rules, which would otherwise hide it. |
| The restore among the incidents of `tools/alerts` | Weaker than its first form, which counted `VouchRulesUnknown` as false. That page is true to the letter: the samples are gone, and a rule is held back for it. So it is now judged as in "all samples are lost", while `up == 0` still counts as false. It does wake somebody though all is well, and docs/alerts.md now says so. |
| The known issues on changing members, on an import just before a restart and on archived namesakes | Stricter. Each is now a plain test that demands the same, in more cases. `withChangingMembers` only gained an optional argument. |
| `TestSendersSpeakAgainstAJumpOfAllServers` | Sound. Both halves were seen to fail with the servers deaf to witnesses. |
| The promise check's pair, which now waits for a full window | As strict. The counts that failed were the run's first, of a window that began before the first scrape, and that run found no hole. |
| The promise check's deploy to another zone, whose producers now have the label of a pod | Narrower, and rightly. A host in another zone replaces none, or a dead one would not page. The script does not check that it does page. |
| The promise check's oracle for `--retention-bytes`, which compares floats | As strict. The sums pass 2^53, and it demands the correctly rounded one exactly, as the interface does. |
| The promise check's limits | They hide no bug. A query of 7 MiB is over that server's share of `--memory`, as docs/api.md allows. A push of 17 MiB got its 413 in 200 of 200 tries with Go's client too. The 80,000 points of an export include its metrics, which docs/collectors.md now says. |
| The fault suite's `mayForget` | Stricter. A deletion no longer excuses `cut_expired`. |
| The random world of `internal/query`, and its collector | As strict. Both drop a histogram's empty buckets, as shards and collectors do. Every other value must still be equal. |
| The naive twin in `internal/query/coverage` | As strict for the counting. It shares the following of joins with the code, as before, so only the scripted tests check partners' lifetimes. |
| `TestNewcomersWaitWhileWeHaveYetToReadTheOldest` | As strict. A request that has been read and not parsed must now hold newcomers up, and must stop doing so well before its turn would end. |
| `TestARequestThatAwaitsItsCheckIsNotClosedForANewcomer`, `TestTheRateOfAGaugeHistogramCountsAsInPrometheus`, `TestACutOutlivesTheDeletionOfSeriesThatItDoesNotRead` | Stricter. They were expected to fail, and now demand the same or more. |
| `TestCorpusIsAnsweredFromSummaries` | Stricter. It no longer renames `ALERTS`. |
| `held` in the oracle | Stricter. The claim is held to the scrape's real length, and lapses with its collector. |
| The oracle's excuse for refused samples | Stricter. It has the same length as before, but only for the refused series, and no longer joins the producer's lost time. |
| The oracle's `Marked` | Sound. A marker of the shard's needs a scrape at its time, and fails the run if that scrape had the series. |
| The ledger's `untimed` and `standing` | Each is looser only where the old check was wrong: two samples that were produced but did not both arrive show no interval, and a producer with one side of a join adds nothing to it. Neither is used to excuse a wrong value. |
| `addTwin`, `importHistory` and `account` in the untidy fleets | The first and last remove what no real fleet does. The second removes something that one can do: history without a target's own dates, beneath samples with them. That case is no longer tried. |
| Tests of forgotten series, which leave no room for witnesses | As strict. They expect the same, and forget as they did. |
| `readsLost` in `tools/scale` | New, so stricter. It passes over a collector's single lost scrape, subqueries and `up`, and its spoiler therefore loses two. |
| `Unscraped` in `tools/scale` | Looser, and rightly: the exporter makes up for a scrape that the collector really skipped. It allows withholding only, for that pause alone. Its test was seen to fail without either condition. |
| `tools/absence` on every server | Stricter. Each comparison is made on all three. |
| Four seeded patches | `old-disk-trusted` and `reboot-trusted` differ in context alone, and `backup-lacks-newest` only fixes which replica is asked. `revoked-lease-used` is weaker: it now seeds two bugs, so no scenario shows that the shards' lease alone is caught. All apply; none was run for this reading. |
| The naive twin of coverage | As strict: it still demands equal results. It shares `CarriedOn` and `groupsEver` with the code, so it checks the bookkeeping and not those rules, which the fleets' ledger does. |
| `TestTheResultsOfAPrometheusWithTheSameRuleAreNotCountedTwice` | As strict. An edge's series that may be a copy is now left out of the total with a warning, where it was counted. New lines demand that its own label selects it, and that one which can be no copy is counted. |
| `TestWhatWasSentUnderARecordedNameIsFoundAfterItsSeriesIsForgotten` | As strict. Its rule now keeps `instance`, so that the sent series is no copy. The same series must be found in the raw store. |
| `TestWhatIsSentUnderABuiltInNameChangesNothing` | As strict. The values are the same, and a warning is demanded as well. |
| The range over a pattern in `TestARecordedNameHasWhatWasSentUnderItToo`, and its known issue | Stricter. It demands the recorded series and no warning. What is left of the known issue has its own test. |
| `TestCopiesOfARulesResultsAreKnownWhateverTheRule` | It had lost the chain in which a sent series counts through a second rule. That is back, as "a chain of others". The rest is stricter. |
| `ALERTS` in `checkCorpusQuery` | Stricter. The queries are no longer rewritten to another name. |
| `excuse` in the naive twin of coverage | As strict. It shares `rulesOut` with the real code, as it shared `contradicts`. `TestAnErrorThatNoSuccessorHasHadYetWithholdsNothing` was run without that, and fails. |
| Five checks of `TestEachValueThatIsCountedHasItsOwnCoverage`, which ask with `source=auto` | The values are as strict, and must still come from summaries. They had stopped comparing whom the two sources name, and that is back. `source=summary` has a test of its own, which was seen to fail without its fix. |
| The tests of a collector that starts wrong and alone, which wait for three scrapes | As strict. The wait only comes after the old one, and the test of an earlier run can no longer pass with an empty spool. |
| "A host with a collector" in `TestWhoPagesThoughAnotherHasJustStarted` | Weaker, and openly so. It was added with a fix that paged for every rolling replacement, and was flipped as that was undone. The lost page is [a known issue](../limits/a-newcomer-hides-a-death.md), and a new case demands the page if the jobs differ. |
| The store's test of an empty entry, which expects doubted time | As strict about the span and the restarts, and it now also demands that nothing is named as lost. The promise is weaker on purpose: answers still warn, but [rules are decided](../bugs/fixed/completeness/a-doubt-was-taken-for-a-loss.md). |
| `old-disk-trusted`, a third time | Only a line of context differs, and it applies. |
| `TestALongQueueOfConfirmationsHoldsNoPageUp` | It was seen to fail without its fix. |
| The case of a missing server in `TestARecoveryGoesOnThoughItsSurvivorRestartsBeforeItHears` | Changed by its reader, and read again by another, who found it as strict and with one case more. It demanded that a rebooted survivor lead without that server, which [could lose entries](../bugs/fixed/replication/a-survivor-that-restarted-missed-its-recovery.md). It now demands no acknowledgement until that is back, and then the same recovery. The old demand stays for a survivor that was only killed. |
| `TestWhatAKilledCollectorMissedStaysNamed` | As strict. The series that went is now named for the downtime and absent from the first scrape that lacked it, where the test used to pin five minutes of naming. |
| `TestATargetThatFailsAcrossARestartEndsNothing` and `TestAFailureIsNamedThoughItsCollectorHasLostItsFolderAndItsSeriesHaveAnotherJob` | As strict. Only the state has changed, from `absent` to `failing`, which is the truer word. |
| Both of the simulator's oracles, on markers that a shard writes | As strict. With a shard that marks a live series at a scrape that was missed, one says "marked stale without cause" and the other "missing and not named". Neither makes a scrape that is saved in part, so [that](../bugs/fixed/completeness/the-shard-marked-a-series-that-was-alive.md) has tests of its own. |
| The known issues of a failure through two gateways, and of seeds of two clusters | Stricter. Each is now a plain test of more cases, and was seen to fail without its fix. |
| `TestAHostThatStartsWrongAndAloneSavesNothingMisdated` | Stricter, as the scrapes must now be saved. That left a collector about 2 s to spare for its first scrape, so the test now also waits until it has made three. |
