# What closed each loss, wrong answer and wrong page of 0.3

> An audit of the losses, wrong answers and wrong pages that were known in 0.3.

This is an audit of `1f625de5` by a reader who wrote none of the fixes. Of 0.3's 60 known issues of those kinds, 11 were still open and 11 had become limits, whose twins [another reading](changed-checks-7.md) judged.
The tests of the other 38 were run once, and were not run without their fixes. All passed but that of the hasty move, which then failed 39 times in 100, for a real fault that is now fixed.

| known issue | closed by | test |
| --- | --- | --- |
| [two-machines-paused-together](../bugs/fixed/clocks/two-machines-paused-together.md) | [witnesses](../decisions/replication/witnesses.md) | `TestTwoNodesThatWerePausedTogetherHaveNoLease` |
| [a-rollback-within-a-second](../bugs/fixed/storage/a-rollback-within-a-second.md) | [witnesses](../decisions/replication/witnesses.md) | `TestAReceiptFromJustBeforeTheServersReturnShowsARollback` |
| [a-pair-whose-labels-differ](../bugs/fixed/pairs/a-pair-whose-labels-differ.md) | [publishing](../decisions/pairs/publishing.md) | `TestAPairIsCountedOnceWhileALabelHasReachedOnlyOne` |
| [a-sample-between-two-senders-is-left-out](../bugs/fixed/pairs/a-sample-between-two-senders-is-left-out.md) | [publishing](../decisions/pairs/publishing.md) | `TestASampleThatIsSentBesideACollectorsIsSaved` |
| [a-collector-and-one-of-a-pair-let-a-target-go](../bugs/fixed/pairs/a-collector-and-one-of-a-pair-let-a-target-go.md) | [publishing](../decisions/pairs/publishing.md) | `TestATargetThatACollectorAndOneOfAPairLetGoIsNeverCleanAndAbsent` |
| [one-of-a-pair-ends-a-series](../bugs/fixed/pairs/one-of-a-pair-ends-a-series.md) | [publishing](../decisions/pairs/publishing.md) | `TestASeriesThatOneOfAPairEndsIsNoCleanZeroBeforeTheOthersNextScrape` |
| [pushgateway-failure-before-its-up](../limits/pushgateway-failure-before-its-up.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestAFailureIsNamedBeforeAnothersUpHasCome` |
| [a-failing-target-that-is-moved-in-haste](../bugs/fixed/completeness/a-failing-target-that-is-moved-in-haste.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestAFailingTargetThatMovesIsStillFailingThoughItsOldCollectorCannotBeTold` |
| [a-pod-that-comes-back-failing](../bugs/fixed/completeness/a-pod-that-comes-back-failing.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestAPodThatIsSoonBackAndFailingIsNamed` |
| [a-next-sender-that-fails-leaves-a-short-hole](../bugs/fixed/completeness/a-next-sender-that-fails-leaves-a-short-hole.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestATargetThatMovesToAPrometheusThatFailsAtTheCollectorsOwnTimesIsNeverCleanAndAbsent` |
| [pushed-target-fails-under-new-labels](../bugs/fixed/completeness/pushed-target-fails-under-new-labels.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestAPushedTargetThatFailsUnderNewLabelsIsNamed` |
| [a-restore-loses-a-removal](../bugs/fixed/alerts/a-restore-loses-a-removal.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestATargetWhoseRemovalARestoreHasLostPagesNobody` |
| [a-target-that-goes-as-one-of-a-pair-restarts](../bugs/fixed/alerts/a-target-that-goes-as-one-of-a-pair-restarts.md) | [ending-on-proof](../decisions/completeness/ending-on-proof.md) | `TestATargetThatGoesAsOneOfAPairRestartsIsNotNamedAfterwards` |
| [a-hole-among-the-first-samples-to-arrive](../bugs/fixed/completeness/a-hole-among-the-first-samples-to-arrive.md) | [lanes](../decisions/pairs/lanes.md) | `TestAHoleAmongTheFirstSamplesToArriveIsNamed` |
| [one-of-a-names-rules-is-deleted](../bugs/fixed/recording-rules/one-of-a-names-rules-is-deleted.md) | [tiles](../decisions/recording-rules/tiles.md) | `TestTheLastStepsOfOneOfANamesRulesAreNotLeftOutOnceItIsDeleted` |
| [ranges-of-recorded-and-sent-series](../bugs/fixed/recording-rules/ranges-of-recorded-and-sent-series.md) | [tiles](../decisions/recording-rules/tiles.md) | `TestAPatternHasRecordedSeriesInAnyFunction` |
| [a-selector-with-no-name-in-a-rule](../bugs/fixed/recording-rules/a-selector-with-no-name-in-a-rule.md) | [tiles](../decisions/recording-rules/tiles.md) | `TestARuleOnASelectorWithNoNameSeesTheRulesThatKeepItsLabel` |
| [a-query-by-a-pattern-lacks-alerts](../bugs/fixed/alerts/a-query-by-a-pattern-lacks-alerts.md) | [tiles](../decisions/recording-rules/tiles.md) | `TestAQueryByAPatternHasAlerts` |
| [an-import-after-an-edit-is-not-archived](../bugs/fixed/recording-rules/an-import-after-an-edit-is-not-archived.md) | [tiles](../decisions/recording-rules/tiles.md) | `TestAnImportGetsIntoTheArchiveOfAnEditedRule` |
| [absent-with-no-name-paged-falsely](../bugs/fixed/recording-rules/absent-with-no-name-paged-falsely.md) | [tiles](../decisions/recording-rules/tiles.md) | `TestARuleOnASelectorWithNoNameSeesTheRulesThatSetItsLabel` |
| [alerts-that-cannot-be-confirmed](../bugs/fixed/alerts/alerts-that-cannot-be-confirmed.md) | [two-readings](../decisions/alerts/two-readings.md) | `TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow` |
| [forms-of-rule-that-a-lack-still-sways](../bugs/fixed/alerts/forms-of-rule-that-a-lack-still-sways.md) | [two-readings](../decisions/alerts/two-readings.md) | `TestNoLackSwaysTheseFormsOfRule` |
| [dead-hosts-delay-a-page-on-a-mean](../bugs/fixed/alerts/dead-hosts-delay-a-page-on-a-mean.md) | [two-readings](../decisions/alerts/two-readings.md) | `TestTheLastValuesOfDeadHostsDelayNoPageOnAMean` |
| [quick-confirmations-delay-pages](../bugs/fixed/alerts/quick-confirmations-delay-pages.md) | [two-readings](../decisions/alerts/two-readings.md) | `TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow` |
| [an-alert-long-over-is-not-sent](../bugs/fixed/alerts/an-alert-long-over-is-not-sent.md) | [outbox](../decisions/alerts/outbox.md) | `TestAnAlertThatEndedLongBeforeItsRuleCaughtUpIsSent` |
| [a-short-alert-while-the-notifier-changes](../bugs/fixed/alerts/a-short-alert-while-the-notifier-changes.md) | [outbox](../decisions/alerts/outbox.md) | `TestAnAlertThatBeginsAndEndsJustAfterTheNotifyingServerDiesIsSentAsFiring` |
| [a-stand-ins-last-post-comes-late](../bugs/fixed/alerts/a-stand-ins-last-post-comes-late.md) | [outbox](../decisions/alerts/outbox.md) | `TestAPostThatIsHeldUpBrieflyIsNotTheLastWord` |
| [two-episodes-in-one-catch-up](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md) | [outbox](../decisions/alerts/outbox.md) | `TestEachEpisodeOfAnOutageFiresForAsLongAsItDid` |
| [a-restore-resolves-a-late-senders-alert](../bugs/fixed/alerts/a-restore-resolves-a-late-senders-alert.md) | [outbox](../decisions/alerts/outbox.md) | `TestARestoreResolvesNoAlertOfAHostThatHasYetToSendAgain` |
| [a-restore-pages-until-the-rules-catch-up](../bugs/fixed/alerts/a-restore-pages-until-the-rules-catch-up.md) | [outbox](../decisions/alerts/outbox.md) | `TestRulesThatCatchUpAtOnceAfterARestorePageNobody` |
| [hosts-behind-one-flooding-host](../bugs/fixed/alerts/hosts-behind-one-flooding-host.md) | [own-trouble](../decisions/completeness/own-trouble.md) | `TestAGatewaySaysThatHostsWaitBehindOneThatFillsEveryRefusedPush` |
| [a-series-that-comes-back-makes-an-outage-good](../bugs/fixed/completeness/a-series-that-comes-back-makes-an-outage-good.md) | [lifetimes](../decisions/completeness/lifetimes.md) | `TestAHostThatComesBackMakesNoOutageGood` |
| [a-host-can-lie-about-its-own-values](../bugs/fixed/completeness/a-host-can-lie-about-its-own-values.md) | [audits](../decisions/summaries/audits.md) | `TestAHostsPartialsWeighNoMoreThanItsSeries` |
| [an-import-pushes-newer-samples-out](../bugs/fixed/storage/an-import-pushes-newer-samples-out.md) | [retention-in-the-log](../decisions/storage/retention-in-the-log.md) | `TestAnImportBesideLiveSamplesPushesNoNewerOnesOut` |
| [summaries-outlive-the-retention](../bugs/fixed/storage/summaries-outlive-the-retention.md) | [retention-in-the-log](../decisions/storage/retention-in-the-log.md) | `TestBothSourcesAgreeBeyondTheRetention` |
| [labels-that-change-back-hide-a-dated-sample](../bugs/fixed/completeness/labels-that-change-back-hide-a-dated-sample.md) | a local fix | `TestADatedSeriesIsThereOnceItsLabelsHaveChangedBack` |
| [a-host-with-only-refused-series-retires](../bugs/fixed/completeness/a-host-with-only-refused-series-retires.md) | a local fix | `TestAHostWhoseOtherJobIsRefusedHasNotRetired` |
| [an-import-whose-cut-cannot-be-seen](../bugs/fixed/storage/an-import-whose-cut-cannot-be-seen.md) | a local fix | `TestHistoryThatAnImportLeftOutForTheRetentionIsNotACleanZero` |

## Findings that never had an entry

A pattern is an argument for `go test ./tools/worlds -family`. The three that had wrong worlds were in no family of the enumeration. At `b8a64722` they had 0, 0 and 3.

| finding | outcome | test or trial |
| --- | --- | --- |
| A pod whose first sample arrives after a later pod's is unpaired for a second | Was open, and [is fixed](../bugs/fixed/alerts/a-pod-replaced-a-moment-ago-was-counted-twice.md) | `TestAPodWhoseFirstSampleArrivesAfterALaterPodsIsPairedAtOnce` |
| Hosts that only an import sent page after a restore of 0.2 | A limit. 0.2 stored an import like a late push, and pages for them itself before the backup | the binary of `e4d012a`; no test |
| A target fails as it moves to a longer interval | **4 of 192 worlds were wrong** | `{collector\|pusher}:[of][fr]r {collector\|pusher\|replica}:[of][of],every=30,phase=[37],joins=1` |
| An `honor_labels` target fails in a move | No clean zero, but **8 of 128 had a scrape twice** | `{collector\|pusher}:[of][fr]r {collector\|replica}:[of][of],phase=[37],joins=1 via=1 count=1` |
| A pair's `honor_labels` target gets new labels | **32 of 576 were wrong** | `replica:[olg][olgr][or] replica:[olg][olgr][or],phase=3 via=1 count=1` |
| Senders with unequal intervals both drop a target | Lanes: 0 of 216 | `{collector\|replica}:[or]r {collector\|replica\|pusher}:[or]r,every={5\|15\|30},phase=[347]` |
| A late replica leaves a clean hole | Lanes: 0 of 16 | `replica:[of][of]o,lag=25 replica:[od][od]o,phase=3` |
| A pushed target's old and new labels overlap | [Ending on proof](../decisions/completeness/ending-on-proof.md#what-is-left), which says what is left: 0 of 24 | `pusher:[ol]ll,moves={-4\|4}{\|,uplag=4\|,uplag=-4}{\|,every=60}` |
| A job that a reload removes pages | It lapses after five minutes | `TestAJobThatIsRemovedWithoutMarkersIsNotDownForEver` |
| A stand-in skips a confirmation | No reading is skipped any more | `TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow` |
| `--max-late` discards a spool's older days | It is taken back to the retention | `TestASpoolIsTakenAsFarBackAsTheRetention` |
| Prometheus drops a push at a 421, or at a 401 for an expired token | [Fixed](../decisions/ingest/real-senders.md#the-findings-that-had-no-script) | `TestOnlyAnAgentsPushIsTakenUnderAnyName`, `TestSendersKeepTheirSamplesWhileATokenIsExpired` |
| `sample_limit: 0` is not unlimited | Fixed | `TestASampleLimitOfZeroIsNoLimit` |
| OpenTelemetry's 5 minutes of retries; one address for several Alertmanagers; the chart's volumes; a dead host's page ends after a day; Grafana's own alerts | [Limits](../decisions/ingest/real-senders.md#the-findings-that-had-no-script), each in the docs | read |
| `--retention-bytes`, samples after a backup, two lost or rolled-back servers, remote read, a series that was never delivered | Limits, as before | not tried |

## A fixed time after a restart

With 0.3, an instant sum for a fixed time was once up to 30% off for six seconds after a restart. Its hosts had stopped 40 s before, and the replies' timestamps were not kept.
We repeated that with 1,000 pushing hosts, and asked for four or five fixed times in a loop. No value changed in 10 kills of a single server, 5 of one server of three, or 5 with 0.3.
A time beyond the watermark was answered for the watermark, with that timestamp. That would explain the report, but nothing proves it. It is dismissed as not reproduced.
