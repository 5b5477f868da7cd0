# Checks that were changed, fourth reading

> And for those of the fixes for what testers found, of which two had been weakened.

Each row is the verdict of a tester who did not write the change. Changes that only add cases, or turn an expected failure into an assertion, are left out.

| check | verdict |
| --- | --- |
| `TestAReplicaStopsAtWhatALaterBuildWrote` | Its case of a draft has moved to a test of its own. That is as strict in format 4. In format 5 it is reversed on purpose, and counts the samples to see the record skipped. |
| `TestALongQueueOfConfirmationsHoldsNoPageUp` | **Weaker.** Its rule now takes 260 ms to read, and nothing checked that quick rules hold up no page. They do. The old demand is back, as [a known issue](../bugs/fixed/alerts/quick-confirmations-delay-pages.md). |
| The expected failure for alerts that cannot be confirmed | As strict. It is narrowed to slow reads, and a passing test has the rest. |
| The tests of the producer label, of heads and of the chart's `lookup` | Stricter. The new expected failure for idle connections is only arithmetic on constants. |
| `TestAHangingScrapeHoldsBackOnlyItsOwnSeal` | As strict. The seal must be under a second old and not behind the other host's, where it had to be equal. |
| The twin of `FuzzWhatIsWithheldIsThatOfTheNaiveTwin` | As strict. It gains the rule that the real code gained, and a direct test backs that. |
| The oracle's `dueAtSignOff` | Looser, and rightly: it only permits a name for a scrape that was missed, and excuses no clean answer. It was too wide, and now asks for the series' own stream. It still takes the smallest gap for the interval. |
| `TestATargetThatMovesFromAPusherHasNoGap` | It had lost its counter. That is back. |
| The case of a slow pusher in `TestAChangeOfSenderIsNoCounterReset` | Looser by itself, since it allows refusals. A new test demands that each sample is saved or refused. |
| `TestOnlyAnOperatorShortensTheRetention` | As strict. |
| `TestTwoRecoveriesThatEachKeptAStreamKnowOfEachOther` | **Its first form hid a loss,** since it let a member change sides. That was a bug, and the test now forbids it. |
| `TestARecoveryNamesTheEntriesThatItBlanks` | As strict. Only its setup has changed. |
| `expectNamedThroughout`, and the expected failure for a move in haste | The first is stricter. The second is as strict, since its old case is now a passing test. |
| `TestOnlyAnAlertmanagersAnswerCountsAsADelivery` and `TestABlockIsReadWholeWhateverTimesItClaims` | Stricter. |
| `TestNoLackSwaysTheseFormsOfRule` | As strict. The form that was fixed is now a passing test. |
| The seeded bugs `backup-lacks-newest`, `no-dedup` and `stream-vouches` | As strict. Each was run, and caught. |
| The scripts that [the sixth check](promise-check-6.md) mended | Three are as strict. That for absence no longer asks an instant query about OTLP, and that for `--retention-bytes` no longer tries a bulk load, after which it had seen 5.2 MB against 4 MiB. **That for rival recoveries had dropped a case that failed,** which was [a bug, and has since been fixed](../bugs/fixed/replication/rivals-that-removed-each-other.md). |
| `TestATargetThatGoesWhileAPrometheusAndACollectorHaveItIsNotCounted` | Stricter in its demands and its orders. Its pusher now sends one more series. |
| The two tests of selectors with no name | Weaker, since [the fix that they showed was undone](../bugs/fixed/recording-rules/absent-with-no-name-paged-falsely.md). One is now expected to fail, and the other expects a warning as it did before. |
