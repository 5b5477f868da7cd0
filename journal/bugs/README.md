# Bugs since version 0.2

Each entry says how a bug showed, who found it, what caused it, how it was fixed, which test shows it, and what the fix cost.
An entry's title says whether it is still open, and [the known issues](../../README.md#known-issues) list those that are.

- [A cluster that was short of cores never made up the backlog of pairs](a-backlog-of-pairs-sustains-itself.md)
- [One team's edit had another's archive refused, a retention later](a-closed-term-blanked-another-teams-archive.md)
- [A raised retention missed what a team had archived before it was widened](a-raise-missed-a-widened-teams-archive.md)
- [A team shortened another's archive](a-team-shortened-anothers-archive.md)
- [A team's edit took the past from the cluster's rule of that name](a-teams-edit-emptied-the-clusters-rule.md)
- [Readers take the cores from a large backfill](readers-starve-a-large-backfill.md)
- [A busy cluster can take over two minutes to recover from a short gap in pushes](a-backlog-sustains-itself.md)
- [A fleet of 40,000 hosts does not ride out an incident](the-fleet-fails-in-an-incident.md)
- [Dashboards fail while a backlog drains on few cores](dashboards-fail-while-a-backlog-drains.md)
- [An export that a shutdown cancels is missing from clean answers](a-cancelled-export-is-clean.md)
- [A replacement or a drain could stall, or fill a server](a-change-of-servers-does-not-end.md)
- [A deletion that the network had held up deleted samples that came after its second attempt](a-change-that-the-network-held-up.md)
- [A browser test's click could miss the button that verifies](a-click-missed-the-verify-button.md)
- [A process cannot start while its clock is outside its certificate's validity](a-clock-outside-its-certificates.md)
- [A change was made though its client had closed its TLS, and `/-/reload` did not look for its client at all](a-close-of-tls-alone-did-not-stop-a-change.md)
- [A query that was once over budget stayed without summaries](a-closed-view-stays-closed.md)
- [A panel with a coarse step moved instant queries back, and delayed pages](a-coarse-panel-moved-instant-queries.md)
- [A target that a collector and only one of a pair let go is clean and absent for up to an interval](a-collector-and-one-of-a-pair-let-a-target-go.md)
- [A collector that took over from one of a pair saved its replica label](a-collector-saved-the-replica-label.md)
- [A collector's failed scrape could be a clean zero](a-collectors-failed-scrape-was-a-clean-zero.md)
- [A collector's receipt could go unheeded, so that a loss was not named](a-collectors-receipt-went-unheeded.md)
- [A dark host's alert resolved after 15 minutes](a-dark-hosts-alert-resolved.md)
- [A dark host's alert about its clock resolved](a-dark-hosts-clock-alert-resolved.md)
- [A declared query is `unplanned` while its summaries are out of reach](a-declared-query-is-unplanned-out-of-reach.md)
- [A declared query was `unplanned` while its summaries were out of reach](a-declared-query-is-unplanned-out-of-reach.md)
- [`vouch drop up` said that nothing would change, and made failures clean](a-drop-of-up-hid-failures.md)
- [A Pushgateway's last failure was clean if it came in one backlog with its removal](a-failure-before-a-removal-was-clean.md)
- [A pusher that federates a Prometheus at another interval is a conflict](a-federation-at-another-interval-is-a-conflict.md)
- [A group that was deleted during an outage stayed failing](a-feed-forgot-its-good-turns.md)
- [A target that fails in its first minute withholds nothing](a-first-minute-failure-withholds-nothing.md)
- [A flapping Pushgateway that is sent by OTLP is named for too long](a-flapping-pushgateway-is-named-too-long.md)
- [A flood of short-lived producers passed the memory flag](a-flood-of-pods-passes-memory.md)
- [A long gap makes an earlier reset of a counter a conflict](a-long-gap-makes-an-old-reset-a-conflict.md)
- [A full server refuses known series from a further replica](a-full-server-refuses-a-further-replica.md)
- [A failure was a clean ending if its up came last, or a Collector sent it](a-guess-is-kept-as-proof.md)
- [Quantiles were refused once a pair's standby was upgraded to Prometheus 3](a-half-upgraded-pair-lost-its-quantiles.md)
- [Quantiles were refused once a standby was rolled back to Prometheus 2](a-rolled-back-standby-lost-its-quantiles.md)
- [The receipt for a held verdict could show a loss that never was](a-held-verdicts-receipt-showed-a-false-loss.md)
- [A known conflict lapsed while one sender's request was ahead of the others'](a-conflict-lapsed-between-requests.md)
- [`count(up == 0 or ok == 0) > 0` did not page for dead hosts for five minutes](a-count-of-alternatives-missed-dead-hosts.md)
- [A cut did not fix `vouch_producer_up` and its like](a-cut-did-not-fix-the-producers-series.md)
- [A server that was cut off paged that rules are unknown, if no alert showed that the others decide](a-cut-off-server-pages-for-the-others.md)
- [An import brought back deleted samples if the last block's `maxTime` was damaged](a-damaged-end-of-a-block-undid-a-deletion.md)
- [One flipped bit in a collector's label file deleted its whole spool](a-damaged-label-file-cost-the-spool.md)
- [A damaged replica that had to replay a deletion stayed out for minutes](a-damaged-replica-waited-for-a-checkpoint.md)
- [A dark depot paged for the others' share of a total](a-dark-depot-raised-the-share-of-the-others.md)
- [The `up` of a dead agent is 0 for only five minutes if somebody else pushes for its host](a-dead-agent-beside-a-prober.md)
- [A dead host counted as complete in a join, once its partner there had ended](a-dead-host-was-complete-in-a-join.md)
- [On an overloaded server, a dead host's page waited for every rule that needs raw samples](a-dead-hosts-page-waited-for-all-rules.md)
- [A pushed target that failed and was then removed could stay named as absent](a-dead-pod-was-named-after-its-removal.md)
- [Two stray samples of a dead pusher held every answer back by up to 50 s](a-dead-pushers-turns-held-answers-back.md)
- [A declared query was refused as `unplanned` just after `backfilling` had turned false](a-declared-query-was-briefly-unplanned.md)
- [A rolling deploy paged on the last values of the replaced pods](a-deploy-paged-on-the-old-pods-last-values.md)
- [A gateway without credentials passes on changes of rules, drops and retirements](a-gateway-passes-on-changes.md)
- [A hole in a new series' first request was clean](a-hole-in-a-first-backlog.md)
- [A series that was exposed late surprised answers each time](a-lag-was-not-remembered.md)
- [A late sender is not waited for once another has ended a series](a-late-sender-of-an-ended-series.md)
- [Answers may not wait for a replica whose `up` is far ahead of its series](an-up-far-ahead-of-its-series.md)
- [A stalled series was ended by a scrape that only seemed whole](a-miscounted-scrape-ended-a-stalled-series.md)
- [An upgrade paged for every host of an Operator's pair](a-move-or-an-upgrade-pages.md)
- [A page's link does not have the rule's reading](a-pages-link-lacks-its-reading.md)
- [A pair is named around one replica's failed scrape](a-pair-is-named-around-a-failed-scrape.md)
- [A replica that is far behind can have its host named for nothing](a-far-late-replica-names-its-host.md)
- [A new series of a pair's second scrape can wait, though both replicas have sent it](a-pairs-new-series-waits.md)
- [A series that only an old spool has is named after its end](an-old-spools-series-is-named.md)
- [A pair that federated from a pair was a lasting conflict](a-pair-that-federates-a-pair.md)
- [An OTLP program with a gauge `up` of 0 was withheld](a-programs-own-up-withheld-it.md)
- [A recovery could state too late a position for its loss](a-recovery-overstates-what-it-keeps.md)
- [A target that goes soon after its collector lost its folder is named](a-removal-after-a-lost-folder-is-named.md)
- [A host that dies as its gateway is replaced pages late](a-replaced-gateway-delays-a-page.md)
- [A recording rule on `__sender__` missed a standby's backlog](a-rule-on-senders-missed-a-backlog.md)
- [A second scraper's samples counted twice if they came before its first up](a-scrape-before-its-first-up-counted-twice.md)
- [Some spellings of a rule did not page for a dead host](a-spelling-holds-a-dead-hosts-page.md)
- [A starting server made a gateway save OTLP points without their instance](a-starting-server-changed-otlp-labels.md)
- [A target is missing from clean answers between two senders](a-target-between-two-senders.md)
- [A rule that reads itself had no readings](a-cycle-had-no-readings.md)
- [`vouch drop` overlooked alerts on series that are yet to come](a-drop-overlooked-series-to-come.md)
- [A host that was over 330 s late, or late and in bursts, never paged](a-very-late-host-does-not-page.md)
- [An edit resolved another rule's alert](an-edit-disturbs-other-alerts.md)
- [A shorter interval paged for the past](a-shorter-interval-paged-for-the-past.md)
- [A dead host's page had an error for a label](a-dead-hosts-page-had-an-error-for-a-label.md)
- [An empty file switched alerting off](an-empty-file-switched-alerting-off.md)
- [An ended OTLP histogram's sum lived on](an-ended-histograms-sum-lived-on.md)
- [An import after a deletion invented archived points, or was left out](an-import-after-a-deletion-invented-archived-points.md)
- [A `helm upgrade` from 0.3 paged its first node's targets](an-upgrade-from-0.3-pages-its-first-node.md)
- [Dashboards were planned with texts that Grafana does not send](dashboards-were-planned-with-other-texts.md)
- [A relabelled page lingered, or resolved falsely](delivered-pages-are-repeated.md)
- [A refused page counted as sent, or blocked all others](delivery-is-booked-by-the-post.md)
- [Hosts that version 0.2 imported paged as dead](hosts-that-0.2-imported-page.md)
- [Very large aggregations withhold more than their coverage demands](large-aggregations-withhold-too-much.md)
- [Late samples end some cuts early](late-samples-end-some-cuts.md)
- [A long window on a recorded series holds a page back](long-recorded-windows-hold-a-page.md)
- [One answer about a histogram was refused after a move from Prometheus 2](one-answer-is-refused-after-a-move.md)
- [With two sets of Alertmanagers, a page was lost or repeated](receipts-were-not-by-destination.md)
- [A late episode paged nobody, paged twice, or was only a ticket](a-late-episode-was-cut-short.md)
- [A server does not know all that the one before it has sent](a-successor-does-not-know-what-was-said.md)
- [Recording rules' steps are not ready after a restart](rule-steps-are-not-ready-after-a-restart.md)
- [Steps expired before they were archived](steps-expired-before-they-were-archived.md)
- [The web page was green over refusals, and showed other numbers than it said](the-page-said-more-than-it-knew.md)
- [Two deletions ended the cuts of queries between them](two-deletions-ended-the-cuts-between.md)
- [Two episodes that meet at Alertmanager share one page](two-episodes-share-one-page.md)
- [A page that was held back waited a second `for`](a-held-page-waited-a-second-for.md)
- [A series that its target recovers without is named if that comes in a backlog](an-ending-in-a-backlog-is-named.md)
- [A long graph of new series took a server far past its memory](empty-steps-took-memory.md)
- [Full disks could take minutes to be freed](full-disks-are-freed-late.md)
- [A disk that was lost in a new cluster's first seconds could take a recovery](a-disk-lost-during-the-founding.md)
- [A template that doubled a text, or YAML's aliases, exhausted a server's memory](a-doubled-text-and-aliases-swelled.md)
- [A reboot beside one bad disk named healthy hosts, and left rules undecided](a-doubt-was-taken-for-a-loss.md)
- [A server skipped the end of an unreleased build's log if its `server.json` had been deleted](a-drafts-log-was-skipped.md)
- [A drain never ended if the server that was to take over left first](a-drain-lost-its-only-heir.md)
- [A duplicate match was no error from summaries](a-duplicate-match-is-no-error-from-summaries.md)
- [A failing target is clean if it leaves its collector before the next has reported it](a-failing-target-that-is-moved-in-haste.md)
- [A target that moved from a Prometheus to a slower collector that could not reach it was a clean zero](a-failing-target-that-leaves-a-prometheus.md)
- [A failing target that was moved to another collector became a clean zero](a-failing-target-that-moved-was-a-clean-zero.md)
- [A failure in imported history or a backlog was named only until the end of its batch](a-failure-in-history-ended-with-its-batch.md)
- [A healthy host stayed failing if its collector had lost its folder during a failure](a-failure-outlived-its-collector.md)
- [A failing target that dates its samples was clean for a while, if its collector had started in an outage](a-failure-spooled-without-notes-was-clean.md)
- [A collector kept a stream for every pod that it had ever federated](a-federated-up-kept-its-stream-for-ever.md)
- [A loss just after a first scrape was clean if the series had other labels than its up](a-first-gap-under-honor-labels-was-clean.md)
- [A new producer was absent though its first sample was not yet overdue](a-first-sample-was-overdue-too-soon.md)
- [A replica that lacked a series at every other scrape passed for a slower one](a-flapping-replica-passed-for-a-slower-one.md)
- [An outage was no longer withheld once the series that it was joined to was forgotten](a-forgotten-partner-withholds-nothing.md)
- [An old step could be withheld once many producers had come and gone](a-forgotten-producer-is-not-complete.md)
- [A forwarded refusal lost the header with its reason](a-forwarded-refusal-lost-its-reason.md)
- [With one server frozen, late samples of many hosts were never acknowledged](a-frozen-server-held-up-late-samples.md)
- [A server whose clocks both stood still misled a collector that heard no other](a-frozen-server-misleads-a-collector.md)
- [A server could not start on a disk with no free block](a-full-disk-kept-a-server-from-starting.md)
- [After a short gap in all hosts, too high a load was held back for a whole window](a-gap-held-back-a-load-for-a-window.md)
- [An old outage became a clean dip, since its gap was forgotten before its samples](a-gap-was-forgotten-before-its-samples.md)
- [A sum of gauges against a multiple of the live hosts paged for a dead one](a-gauge-per-live-host-paged-for-a-dead-one.md)
- [A change can take effect late if its server does not see the client hang up](a-hang-up-that-is-not-seen.md)
- [A short hole among the first samples of a pushed series to arrive was clean, though older ones then showed its interval](a-hole-among-the-first-samples-to-arrive.md)
- [A hole behind late samples was clean, if their pushed series had ended before them](a-hole-behind-late-samples-after-an-ending.md)
- [A host's partials can give other values than its samples](a-host-can-lie-about-its-own-values.md)
- [A host that has only refused series left counts as retired, so windows over its earlier losses are clean](a-host-with-only-refused-series-retires.md)
- [After a crash, a plan full of hostile queries held up the servers and their dashboards](a-hostile-plan-slows-a-restart.md)
- [A host's token, or a standby that could not reach its targets, had others' endings named as failing](a-hosts-failures-named-other-producers.md)
- [A pusher that jitters and makes its interval longer by just a half keeps a gap there](a-jittery-pusher-that-slows-by-a-half.md)
- [A pusher that jitters had losses that were clean, and gaps where it had lost nothing](a-jittery-pusher-was-misjudged.md)
- [A host counted as complete in every group that a join had ever put it in](a-join-counts-former-partners.md)
- [Once a server had joined, going back to earlier rule files by restarts never took effect](a-joined-server-kept-rules-from-going-back.md)
- [A server that was joining could answer by rules that an acknowledged edit had replaced](a-joiner-answered-by-old-rules.md)
- [One NaN cost a Node.js program all its metrics](a-json-null-lost-a-whole-export.md)
- [A wrong jump of the servers' clocks was followed, though every sender knew better](a-jump-of-the-servers-alone-was-followed.md)
- [The simulation wanted a step shown that a killed collector had never sealed](a-killed-collectors-last-steps-are-withheld.md)
- [A producer label that an operator had written with `echo` was ignored](a-label-with-a-newline-was-ignored.md)
- [A snapshot of the alerts that version 0.2 had written too large could not be loaded](a-large-snapshot-of-0-2-was-refused.md)
- [An alert that was raised late, and had ended, could go on firing for an hour](a-late-alert-fired-for-an-hour.md)
- [A late alert fired for an hour if the last rule was deleted and the servers then restarted](a-late-alert-outlived-its-rule.md)
- [A late OTLP export passed for a lost one, and a series that had simply ended was named](a-late-export-passed-for-a-lost-one.md)
- [A failure whose zeros came late ended with the last of them, though its `up` was missing after that](a-late-failure-ended-at-its-last-zero.md)
- [A late reply replaced a collector's newer receipts](a-late-reply-replaced-newer-receipts.md)
- [A late sample of a series that is forgotten has its host named](a-late-sample-of-a-forgotten-series-is-named.md)
- [A late sample passed for a retry](a-late-sample-passed-for-a-retry.md)
- [A late sender made the canary page](a-late-sender-made-the-canary-page.md)
- [A pair's late value was missing from clean answers while it waited for the leader](a-late-value-waited-unnamed.md)
- [A leap of a collector's clock passed for a slow scrape](a-leap-of-the-clock-passed-for-a-slow-scrape.md)
- [A limit on other series kept an OTLP export from ending the one that it left out](a-limit-kept-an-export-from-ending-a-series.md)
- [A look at the past closed a declared view, or had it backfill for ever](a-look-at-the-past-closed-a-declared-view.md)
- [A look-up by a pattern for names lacked `ALERTS`](a-look-up-by-a-pattern-lacked-alerts.md)
- [One forgotten series had a panel count the whole fleet at each refresh](a-look-up-counted-the-fleet-at-each-refresh.md)
- [A template that looked its host up in a query was cut short when many alerts fired](a-look-up-in-a-template-was-cut-short.md)
- [Samples that were lost just after a series came back were clean](a-loss-after-a-return-was-clean.md)
- [A lost sample went unnamed beside one that was off its schedule](a-loss-beside-a-late-sample-was-clean.md)
- [A lost scrape was clean in imported history with a short interval](a-loss-in-quick-history-was-clean.md)
- [A pushed series' losses just after its target had recovered were clean](a-loss-just-after-a-failure-was-clean.md)
- [A failing target's series ended once its collector had lost its folder, if its up was another producer's](a-lost-folder-ended-a-failing-target.md)
- [A virtual machine that was rolled back with its memory forked the log](a-machine-rolled-back-with-its-memory.md)
- [A stale marker was an ending if its target's `up` began as 0 just after it](a-marker-before-a-first-zero-was-an-ending.md)
- [A server without the shard refused a query with U+FFFD](a-mirror-refused-the-replacement-character.md)
- [A spool that was dated by a wrong clock was saved if its collector was restarted](a-misdated-spool-was-sent-by-the-next-run.md)
- [The guard against false counter resets dropped acknowledged samples that nobody else had sent](a-misfit-cost-acknowledged-samples.md)
- [In a move, a push that was sent again brought the false counter reset back](a-misfit-was-saved-when-sent-again.md)
- [A missing host's falling gauge was kept flat, and that confirmed a false alert](a-missing-hosts-falling-gauge-was-kept-flat.md)
- [After a move, late samples of a series with one sender were left out](a-move-cost-other-jobs-their-late-samples.md)
- [A target that moved was clean if its old scraper let it go before the new one's next scrape](a-move-outran-the-new-collector.md)
- [A healthy target that moves from a collector to a slower Prometheus can be named as a gap in every interval](a-move-to-a-slower-prometheus-is-named.md)
- [A target that moved to a slower Prometheus was absent until that one's next scrape](a-move-to-a-slower-prometheus.md)
- [A target that moved to a slower sender whose scrapes had failed so far was clean for up to an interval](a-move-to-a-slower-sender-that-has-failed.md)
- [A target that moved from a Prometheus to a collector kept a gap that lacked nothing](a-moved-target-learned-half-its-interval.md)
- [A learned query with nested joins hung every collector and server](a-nested-join-hung-collectors.md)
- [In a flood, a starved server could close a new connection without a reply](a-new-connection-is-closed-in-a-flood.md)
- [In a flood of new queries, one that summaries could answer may be refused](a-new-text-is-refused-in-a-flood.md)
- [A host that dies as another of its kind is added pages nobody](a-newcomer-hides-a-death.md)
- [A target that moves can be clean and absent for a moment if its next sender fails just then](a-next-sender-that-fails-leaves-a-short-hole.md)
- [The page for an alert of an outage was lost if the servers came back one after another](a-page-of-an-outage-was-cut-short.md)
- [A Prometheus that scrapes at just the times of a collector is not seen as a scraper](a-prometheus-on-a-collectors-schedule.md)
- [A standby's backlog has series named that the leader has ended](a-draining-standby-names-the-present.md)
- [A failover in mid-scrape gave a clean quantile from two replicas' buckets](a-failover-splits-a-histogram.md)
- [A standby's backlog changed a clean answer if its leader was cut off too](a-standbys-backlog-revises-an-answer.md)
- [A replica's backlog begins a series before a clean answer that lacked it](a-backlog-begins-a-series-sooner.md)
- [A leader's backlog that comes just after its standby's changes a clean answer](a-leaders-backlog-overtakes-its-standbys.md)
- [A standby's backlog changes a clean answer at a long interval, or if its host has two jobs](the-seal-misses-some-stand-ins.md)
- [A failover takes a histogram's buckets and its count from two replicas](a-failover-parts-buckets-from-their-count.md)
- [A healthy pair whose scrapes are close together splits its histograms](a-close-pair-splits-its-histograms.md)
- [A team's new target takes over the failure of a namesake whose sender is paused](a-namesake-takes-over-a-paused-failure.md)
- [A team's target that fails during an upgrade stays failing](an-upgrade-leaves-a-teams-target-failing.md)
- [A series that ended while a pair's leader was cut off had its host withheld](an-ending-during-a-cut-is-named.md)
- [A replica's late queue can revise a clean answer beside a collector](a-late-queue-revises-an-answer.md)
- [A healthy pair can be named while series come and go](a-healthy-pair-is-named.md)
- [A stopped copy withheld a recorded name](a-stopped-copy-withheld-a-recorded-name.md)
- [A pair that differed in its labels, and also faltered, could be miscounted for an interval](a-pair-that-differs-and-falters.md)
- [A pair is counted twice while a change of labels has reached only one of the two](a-pair-whose-labels-differ.md)
- [A second sender's backlog of forgotten series counted twice](a-backlog-of-forgotten-series-counted-twice.md)
- [Version 0.3 could not restore a backup that was taken of it with `--keep`](a-backup-before-the-upgrade-was-no-way-back.md)
- [A second value from one of a pair gets a 2xx, and not a 400](a-pairs-second-value.md)
- [Targets that a reload removed never ended if a pattern of their job matched no file](a-pattern-with-no-file-kept-removed-targets.md)
- [A node that was paused while it waited for a client's close carried out a deletion when it woke](a-pause-in-the-wait-for-a-close.md)
- [A server whose clocks had both stood still answered without acknowledged samples](a-pause-of-both-clocks-outstayed-the-lease.md)
- [A server whose clocks had both stood still took the time of its pause for now](a-paused-server-answered-for-the-past.md)
- [A pod that had been replaced under a second ago was counted beside its successor](a-pod-replaced-a-moment-ago-was-counted-twice.md)
- [A pod that leaves discovery for over an interval and comes back failing is clean and absent](a-pod-that-comes-back-failing.md)
- [A pod that returned to a pair, and failed its first scrape, was named for all the time it had been gone](a-pod-that-returned-to-a-pair-was-named.md)
- [A pod that stopped before its agent paged as down after a deploy](a-pod-that-stopped-before-its-agent-paged.md)
- [A healthy target that dates its own samples irregularly is named if a Prometheus pushes it](a-pushed-target-with-its-own-timestamps-is-named.md)
- [A Prometheus that moves a target's turn by over half an interval leaves a gap](a-pushed-turn-that-moves-far-is-named.md)
- [A pusher with no schedule hid a collector's death](a-pusher-with-no-schedule-hid-a-death.md)
- [A pusher that took a series over from a collector could keep the collector's interval](a-pusher-kept-its-collectors-interval.md)
- [A query with a pattern for names lacks `ALERTS`](a-query-by-a-pattern-lacks-alerts.md)
- [A query that panicked killed every server, again at each start](a-query-that-panicked-killed-every-server.md)
- [A reload that raises the interval of a pushing Prometheus leaves some targets a clean hole](a-raised-interval-leaves-a-hole.md)
- [A reload that adds a label leaves some pushed targets a clean hole](a-new-label-leaves-a-hole.md)
- [A ramp that had ended passed for a trend, and confirmed a false page](a-ramp-that-had-ended-passed-for-a-trend.md)
- [A ratio of two recorded names never paged while hosts were missing](a-ratio-of-recorded-names-never-paged.md)
- [A recovery had to be run again if its survivor had rebooted, and restarted before it heard of it](a-recovery-after-a-reboot-can-need-a-second.md)
- [After a recovery, an alert that had just resolved went on firing, and its next episode paged nobody](a-recovery-dropped-unsent-resolutions.md)
- [A recovery resolved `VouchServerDown` for a server that was still dead](a-recovery-forgot-a-dead-server.md)
- [`vouch recover` told the operator to start a server that was running, or to do without it](a-recovery-waited-for-a-running-server.md)
- [A target that a limit had refused was no longer named once it failed](a-refused-targets-failure-was-clean.md)
- [A spool was deleted while its token was refused](a-refused-token-deleted-the-spool.md)
- [A target that dates its samples was still counted twice when its labels changed](a-relabelled-dated-target-was-counted-twice.md)
- [A relabelled target whose first scrape failed had two ups](a-relabelled-target-that-fails-had-two-ups.md)
- [A sibling that was down all along ended a removed target's up early](a-down-sibling-ended-a-removed-targets-up.md)
- [A remote write that a restore has lost leaves its lookback clean](a-lost-remote-write-leaves-a-clean-lookback.md)
- [Series that a sender drops pass for missing ones](dropped-series-pass-for-missing-ones.md)
- [A request that is repeated after a restore keeps an ended series absent](a-repeat-after-a-restore-withholds.md)
- [An OTLP sender that filtered out zeros passed for one that splits its exports](a-filtered-zero-proved-a-split.md)
- [A sibling that was scraped just after a removed target ended it early](a-close-sibling-ended-a-removed-target.md)
- [A failing target whose labels changed became a clean zero](a-relabelled-failing-target-was-a-clean-zero.md)
- [A target whose labels changed was counted twice for a while](a-relabelled-target-was-counted-twice.md)
- [A sender whose lane had been released could send a second value](a-released-lane-forgot-its-samples.md)
- [A reload, or a move to another collector, took healthy targets out of clean sums](a-reload-ended-targets-that-stayed.md)
- [A reload that changed a source of discovery ended its healthy targets](a-reload-of-discovery-ended-healthy-targets.md)
- [A good configuration was refused, and applied all the same](a-reload-that-failed-took-effect.md)
- [A removed pod was taken out of a summary twice](a-removed-pod-was-taken-out-twice.md)
- [A target that was removed from a collector ended late, and was named as absent until then](a-removed-target-ended-late.md)
- [A replica whose reads hung passed for a busy one, and held up the queries and rules of healthy servers](a-replica-whose-reads-hung-passed-for-a-busy-one.md)
- [A healthy host was named for some seconds if its request hung in a server that had crashed](a-request-that-hangs-names-its-host.md)
- [A push that is sent again after a deletion brings its samples back](a-resent-push-undoes-a-deletion.md)
- [A resolution was dropped if another server began to notify after a long outage](a-resolution-was-dropped-after-an-outage.md)
- [A restarted replica's roster could differ from the others'](a-restart-changed-when-lanes-are-reviewed.md)
- [A failure seemed to be over when its collector restarted](a-restart-ended-a-failure.md)
- [A collector's restart erased the outage of a target whose timestamps are tracked](a-restart-erased-a-tracked-outage.md)
- [A rollback of all volumes stayed unnamed if the servers restarted before a collector called](a-restart-forgot-a-rollback.md)
- [The small fleet's test failed now and then after a collector's restart](a-restart-in-the-small-fleet.md)
- [A collector that was restarted between two scrapes paged as a dead host](a-restarted-collector-paged-as-a-dead-host.md)
- [A pushed series whose stale marker a restore has lost withheld its groups for five minutes](a-restore-loses-a-pushed-marker.md)
- [After a restore, a series that was sent again excused its neighbour's gap](lost-time-passed-for-a-changed-label.md)
- [After a restore, a target that was removed since the backup pages as a dead host](a-restore-loses-a-removal.md)
- [A restore paged for hosts that only an import had sent](a-restore-paged-for-imported-hosts.md)
- [A restore paged `VouchRulesUnknown` though all was well](a-restore-paged-for-unknown-rules.md)
- [A restore pages `VouchRulesUnknown` until the rules have caught up](a-restore-pages-until-the-rules-catch-up.md)
- [A restore can resolve a true alert whose host has yet to send again](a-restore-resolves-a-late-senders-alert.md)
- [A restore sent the backup's resolution of an alert that had fired again since](a-restore-sent-an-old-resolution.md)
- [A restore raised `VouchServerDown` for every server](a-restore-took-all-servers-for-down.md)
- [A retired host made good an outage in a group that it had left before](a-retired-host-made-good-a-group-that-it-had-left.md)
- [A collector's series ended just as it came back, if another had kept its producer live](a-returning-collectors-series-ended-early.md)
- [A pusher that jitters was absent, or had a clean loss, just after a late sample](a-rhythm-left-a-late-sample-without-an-interval.md)
- [A rollback that no server and no collector remembers is silent](a-rollback-that-nobody-remembers.md)
- [A rollback of all volumes is not named as lost time if the servers are back within a second](a-rollback-within-a-second.md)
- [A rule file that was made to swell crashed each server in turn](a-rule-file-made-to-swell.md)
- [One team's files filled every server, and its sets locked the others out](a-teams-files-and-sets-had-no-size.md)
- [One team's template muted all alerts](a-template-escaped-its-count.md)
- [An interval or offset of centuries kept servers unready, or failed all changes of rules](centuries-in-a-rule.md)
- [A team could page and record as another by way of `scalar`](a-scalar-lent-its-labels.md)
- [A selector with U+FFFD kept servers down, or dropped nothing](a-selector-did-not-read-back.md)
- [The Prometheus Operator's shards passed for a pair](operator-shards-passed-for-a-pair.md)
- [The label of an Operator's shard broke joins, and counted a host twice](a-shards-label-broke-joins.md)
- [An Operator's shards can count a moved group twice, or a divided host by half](labels-do-not-tell-a-shards-total.md)
- [Two worlds with a second sender are clean and empty](two-worlds-are-clean-and-empty.md)
- [YAML's anchors crashed the reader of rule files](yaml-anchors-crashed-the-reader.md)
- [An alert with a long expression crashed every server that notified](a-long-expression-crashed-the-notifier.md)
- [A recording rule that has `end()` inside a subquery and keeps its own results always fails](a-rule-with-end-cannot-keep-its-results.md)
- [While 1,600 dashboards open at once, answers from summaries take over 100 ms](a-rush-of-dashboards-slows-summaries.md)
- [Where two senders of one series meet, a sample that got a 2xx can be left out](a-sample-between-two-senders-is-left-out.md)
- [The time after a scraped series' first sample was judged by a guess](a-scraped-series-first-gap-was-guessed-at.md)
- [An alerting rule on a selector with no name lacks the recorded series that merely keep its label](a-selector-with-no-name-in-a-rule.md)
- [A series that only a collector's delayed request had was named for five minutes](a-series-in-a-delayed-request.md)
- [A series that goes just after a scrape was saved in part can be named for five minutes](a-series-in-a-part-of-a-scrape.md)
- [A series that OTLP exports had in bursts passed for a slow one, and its losses were clean](a-series-that-came-in-bursts-passed-for-a-slow-one.md)
- [A series that comes back makes good an outage from the time when it was away](a-series-that-comes-back-makes-an-outage-good.md)
- [A series that went just after its collector had lost its sample ended too early](a-series-that-goes-after-a-lost-sample.md)
- [Losses were clean just after a pushed series had been given up](a-series-that-was-given-up-lost-its-interval.md)
- [An outage was clean if its series was given up while its next sample was on the way](a-series-that-was-given-up-too-soon-was-clean.md)
- [A late sample kept a host named as `limited` for five minutes after its refusals](a-late-sample-kept-a-refusal-open.md)
- [A pusher with a long interval held the watermark back after a long outage](a-slow-pusher-held-the-watermark-after-an-outage.md)
- [A host whose clock has stepped, or that has had stray samples, can be named though it lacks nothing](a-disturbed-host-is-named-for-too-long.md)
- [A scrape that never came could end a series, whose gap was then not named](a-scrape-that-never-came-ended-a-series.md)
- [A series that went while its collector was down got no stale marker](a-series-that-went-during-a-restart-never-ended.md)
- [A server went over to the other side of two recoveries, and took its side's only copy of a shard](a-server-changed-sides.md)
- [A server whose reads hung kept its rules, and they did not page](a-server-that-could-not-evaluate-kept-its-rules.md)
- [The time before a marker of the shard's was clean if the target was failing](a-shards-marker-hid-the-time-before-it.md)
- [A share by a label that only one metric has paged for the healthy tenants](a-share-by-a-label-of-one-metric-paged.md)
- [A share of healthy targets is held back if failing scrapes alone make it too low](a-share-of-healthy-targets-is-held-back.md)
- [An alert of a few seconds in a short outage was sent only as resolved](a-short-alert-in-a-short-outage.md)
- [An alert that begins and ends in the 3 s after the notifying server dies is sent only as resolved](a-short-alert-while-the-notifier-changes.md)
- [A short last episode in a catch-up could lose the page of a long one before it](a-short-episode-hid-a-long-one.md)
- [A sender that stalled for a second was named for good](a-short-stall-was-a-gap.md)
- [A collector that came back with a backlog and signed off at once hid the scrapes that it had missed](a-sign-off-before-a-first-seal.md)
- [A sign-off just after a restart hid the scrape that the restart had missed](a-sign-off-hid-a-missed-scrape.md)
- [A sign-off soon after a move from a Prometheus leaves its hosts named](a-sign-off-soon-after-a-move.md)
- [A collector that had seen two clusters joined one as soon as the other was silent](a-silent-cluster-lost-the-roll-call.md)
- [A slow first reply left the scrapes of a collector with a wrong clock some seconds off](a-slow-first-reply-misdates-scrapes.md)
- [A view that was slow to match could skip series, and stay open](a-slow-match-skipped-series.md)
- [A healthy target that took 45 s to answer paged as a dead host](a-slow-scrape-paged-as-a-dead-host.md)
- [A sum of smoothed gauges against a multiple of the live hosts paged for a dead one](a-smoothed-gauge-per-live-host-paged.md)
- [The page's stacked graph and heatmap drew a withheld group as zero](a-stacked-graph-drew-a-withheld-group-as-zero.md)
- [A series that both replicas send late can pass for one that has got new labels](a-stalled-queue-passes-for-new-labels.md)
- [A stand-in's last post can reach Alertmanager after a newer one](a-stand-ins-last-post-comes-late.md)
- [A step of all clocks stopped a cluster for as long as one server was dead](a-step-of-all-clocks-waited-for-a-dead-server.md)
- [A collector that was stopped just after an outage left its spool unsent](a-stopping-collector-waited-out-its-retry.md)
- [A stray sample in the very middle of a pushed series' first gap has it named for up to ten intervals](a-stray-sample-halves-a-first-gap.md)
- [A recovery came to nothing if its survivor restarted before it heard](a-survivor-that-restarted-missed-its-recovery.md)
- [A target whose timestamps had caught up was withheld for a time that it had samples for](a-target-that-caught-up-was-withheld.md)
- [A target that left discovery, returned and left again ended late](a-target-that-flapped-ended-late.md)
- [A target that is removed just as one of a pair restarts can page as dead](a-target-that-goes-as-one-of-a-pair-restarts.md)
- [A target that went while a Prometheus and a collector both scraped it stayed in clean answers](a-target-that-goes-during-a-move.md)
- [A target that went while a pair of Prometheus servers and a collector all scraped it could stay in clean answers](a-target-that-goes-from-a-pair-and-a-collector.md)
- [A target that dates its own samples was named while healthy, and clean while failing](a-target-with-its-own-timestamps-was-misjudged.md)
- [A template's loops could hold up its rule for ever](a-template-could-run-for-ever.md)
- [A collector that thawed sealed the scrapes that it had missed](a-thawed-collector-sealed-scrapes-that-it-had-missed.md)
- [A failed scrape of a third replica passed for an ending](a-third-replicas-failure-was-an-ending.md)
- [A token with more connections than its share kept a port from taking new ones](a-token-over-its-share-held-up-newcomers.md)
- [A target with `track_timestamps_staleness` was clean and absent for seconds as it moved to a Prometheus](a-tracked-move-left-a-short-hole.md)
- [An OpenTelemetry Collector's default batch of histograms got a 413](a-usual-batch-of-histograms-got-a-413.md)
- [A view without a metric name failed on histograms](a-view-without-a-metric-name-failed.md)
- [A reboot in mid-move and one lost disk stopped a log until `vouch recover`](a-vote-given-up-after-a-reboot.md)
- [A server that woke from a suspension made a collector drop its spool](a-woken-server-made-collectors-drop-their-spools.md)
- [A collector that started alone with a wrong clock dropped all that it had scraped](a-wrong-clock-at-the-start-cost-the-spool.md)
- [A wrong clock at boot deleted the spool of the run before](a-wrong-clock-deleted-an-earlier-runs-spool.md)
- [One start with a wrong flag, on a damaged `server.json`, had the right flag refused for good](a-wrong-flag-was-written-over-a-damaged-identity.md)
- [A cluster that has followed a jump of all the fleet's clocks stops once they are right](a-wrong-jump-that-was-followed.md)
- [A change that its client had given up took effect when a paused server woke](abandoned-changes-took-effect-late.md)
- [A rule on the absence of `up` never fired](absent-up-never-pages.md)
- [`absent({team="x"})` pages though a recording rule has that label](absent-with-no-name-paged-falsely.md)
- [An alert that began and ended while rules caught up paged nobody](alert-within-a-catch-up.md)
- [A CA file that was missing at the start silenced a server for good](alertmanager-ca-late.md)
- [A clean answer about `ALERTS` changed under its own cut](alerts-change-under-a-cut.md)
- [An alert resolved as more of its hosts went dark, or came back with a gap](alerts-resolved-as-more-hosts-went-dark.md)
- [A few missing hosts sway an alert that cannot be confirmed in time](alerts-that-cannot-be-confirmed.md)
- [An acknowledged piece of a scrape was lost after a long stop or a restore](an-acknowledged-piece-was-judged-again.md)
- [A server answered by rules that an acknowledged edit had replaced](an-acknowledged-rule-was-unseen.md)
- [An acknowledged set was unseen on other servers, or not yet planned](an-acknowledged-set-was-unseen.md)
- [An alert that ended over 15 minutes before its rule caught up is not sent](an-alert-long-over-is-not-sent.md)
- [A range query for a time before 1678 took all memory](an-ancient-start-took-all-memory.md)
- [The archive of a rule whose selector has two metrics took in no import](an-archive-of-two-metrics-took-no-import.md)
- [An archive overlooked what was sent under the recorded names that its rule uses](an-archive-overlooked-sent-series.md)
- [An archived step whose window had lost time lacked the warning of that](an-archived-step-after-lost-time-was-clean.md)
- [Rules ignore an edge's results if its external labels are on the rule's inputs too](an-edge-that-looks-like-a-copy.md)
- [In an upgrade, an emptied server of the old version kept the new ones from starting](an-emptied-old-server-stopped-the-new-ones.md)
- [A target that a source on the network dropped while its collector was down stayed absent](an-empty-source-left-its-last-target-absent.md)
- [An ending in the first batch of a backlog, or in an old one, hid its series' later holes](an-ending-in-a-backlog-hid-later-holes.md)
- [A pushed series with no up that ends in the millisecond in which any pushed target begins to fail is named](an-ending-in-the-millisecond-of-a-failure.md)
- [An import hid the scrapes just before remote write began, if the series had lately fallen](an-import-hid-scrapes-after-a-fall.md)
- [An import does not get into archived steps whose rule has been edited, or whose samples have been deleted](an-import-after-an-edit-is-not-archived.md)
- [A new pusher whose history is imported before its second sample can be withheld for a moment](an-import-before-a-second-sample.md)
- [An import brought back samples that were deleted from the end of a long block](an-import-brings-back-the-end-of-a-long-block.md)
- [History that an import left out for the retention was a clean zero](an-import-cut-by-the-retention-was-clean.md)
- [An import into a cluster in format 4 was misjudged for good](an-import-during-the-upgrade-lost-its-notes.md)
- [An import that does not fit in `--retention-bytes` pushes newer samples out](an-import-pushes-newer-samples-out.md)
- [An import could end before its test killed it](an-import-ended-before-its-test-killed-it.md)
- [An archive missed an import if all servers crashed within a second of it, and could not replay it in time](an-import-that-no-archive-saw.md)
- [History that an import left out for the retention is clean, if no sample marks the cut](an-import-whose-cut-cannot-be-seen.md)
- [A target whose collector stops before its first scrape is not named for long, though its history is imported](an-imported-target-that-was-never-scraped.md)
- [A server that returned on an old disk had a sound one give up its votes](an-old-disk-condemned-a-sound-one.md)
- [A log from before a recovery had the newer store set aside](an-old-log-set-the-store-aside.md)
- [After an upgrade, a rule with `@ end()` inside a subquery froze its alerts and held up every edit](an-old-rule-froze-alerts-and-edits.md)
- [An old sample revives a series that is forgotten, and its host is named](an-old-sample-revives-a-forgotten-series.md)
- [Once the last founder was drained, an old and smaller `--retention-bytes` came back](an-old-size-limit-came-back.md)
- [An old step of a missing host's gauge passed for a trend, and confirmed a false page](an-old-step-of-a-gauge-passed-for-a-trend.md)
- [`up == 0 or pg_up == 0` did not page for a host that died with its collector](an-or-muted-up-equals-zero.md)
- [A named outage turned clean once two collectors had let its target go](an-outage-ended-as-two-collectors-let-go.md)
- [A named outage turned clean once a federated host had ended with it](an-outage-ended-with-a-federated-host.md)
- [An outage just after a reload was named late](an-outage-just-after-a-reload.md)
- [An OTLP export that was overtaken made its sender pass for one that splits them](an-overtaken-export-passed-for-a-split-one.md)
- [A server that did not know the time could certify an answer](an-unknown-time-was-certified.md)
- [An import of another metric erased the archived steps of a rule that had been edited, or whose samples had been deleted](an-unrelated-import-erased-an-archive.md)
- [An upgrade of the chart that left out its rules removed them all](an-upgrade-of-the-chart-removed-every-rule.md)
- [An upgrade that went on after an unreleased build had written to the log left it useless to both](an-upgrade-went-on-over-a-draft.md)
- [Any 400 counted as a delivery, so one server with a wrong scheme muted every page](any-400-counted-as-a-delivery.md)
- [A deletion of any series ended every cut](any-deletion-ends-every-cut.md)
- [An edit of any recording rule ended the corrections of every alerting rule](any-edit-of-a-recording-rule-ended-all-corrections.md)
- [`vouch rules apply` guessed wrong at two kinds of file whose rules were mostly new](apply-guessed-the-names-of-rewritten-files.md)
- [`vouch rules apply` loaded its files one by one, and rules ran on what lay between](apply-loaded-files-one-by-one.md)
- [`vouch rules apply` from another checkout loaded files of one base name a second time](apply-loaded-namesakes-twice.md)
- [`vouch rules apply` replaced another team's file without a word](apply-replaced-rules-in-silence.md)
- [History that came after its steps were archived never got into the archive](archive-hides-later-history.md)
- [A jump of the clocks expired the archives of recording rules](archives-expired-by-a-jump.md)
- [An archive missed an import after a restart, and had one interval for all the rules of its name](archives-miss-some-steps.md)
- [A fleet that was catching up lost its turns just as they sufficed](backlogs-lost-their-turns-as-they-caught-up.md)
- [After a visit to an empty cluster, a collector's batches were acknowledged and dropped](batches-were-acknowledged-as-replays-of-another-epoch.md)
- [A host that seemed replaced was complete nowhere after its last sample](being-replaced-withheld-more-than-being-missed.md)
- [A recovery that blanked one batch of a collector gave up all its later ones](blanked-batch-took-later-ones.md)
- [A recovery blanked the snapshot of the plan or the alerts, and no query was answered again](blanked-snapshot-stopped-all-queries.md)
- [The bodies of requests were outside `--memory`](bodies-outside-memory.md)
- [A collector that had guessed its producer label wrongly lost its scrapes](both-copies-of-a-label-damaged.md)
- [In a flood, connections were closed under their next request](busy-connections-reset.md)
- [Summaries and caches outlived an import](caches-outlived-an-import.md)
- [A rule on `ALERTS` was decided wrongly when it caught up](catch-up-misreads-alerts.md)
- [Some checks could not fail in CI, and others had been loosened](checks-that-could-not-fail.md)
- [Confirming alerts held true pages back for 15 minutes](confirming-held-true-pages.md)
- [Confirming an alert read the whole fleet's samples, and was given up under load](confirming-read-the-whole-fleet.md)
- [A backup or a refill could come from the replica that had dropped most](copies-came-from-the-smallest-replica.md)
- [Some results of a Prometheus with the same rules were counted twice](copies-of-recorded-series-count-twice.md)
- [Copying a large result stalled every other query](copying-a-large-result-stalled-the-others.md)
- [`count_values` judged the coverage of all its values as one](count-values-judges-its-groups-as-one.md)
- [One count_values took nine gigabytes while hosts were missing](counting-values-copied-a-label-for-each-point.md)
- [The coverage of a join was worked out outside the request's budget](coverage-outside-the-budget.md)
- [`vouch backup --check` passed a backup that could not be restored](damaged-backup-called-whole.md)
- [One damaged small file kept a server down](damaged-identity-kept-a-server-down.md)
- [Dark hosts raised pages that they could explain, and ended one that they had raised](dark-hosts-sway-partial-rules.md)
- [With the example for Alertmanager, any dead host muted every page that was held back](dead-host-mutes-held-back-pages.md)
- [The last values of dead hosts can delay a page on a mean or a ratio by five minutes](dead-hosts-delay-a-page-on-a-mean.md)
- [The documented recovery from two dead machines never ended](dead-machines-never-replaced.md)
- [A pushed target that dies pages later than 30 s after its scrape was due](dead-pushed-targets-page-late.md)
- [`vouch rules delete` said "Deleted" for a name that no file had](deleted-a-rule-file-that-was-not-there.md)
- [A deleted series came back from the standby of a pair](deleted-series-returns-from-standby.md)
- [A deletion missed the summaries whose samples the retention had dropped](deletion-missed-summaries-past-retention.md)
- [A deploy that changed an image tag, a chart or a zone was withheld, and paged](deploys-that-change-labels.md)
- [A dark group was shown if its label was derived, and one host could blank a join](derived-labels-hide-a-dark-group.md)
- [A pair's deleted time could not be filled](deleted-time-of-a-pair.md)
- [Servers whose disks were all emptied, or rolled back together, gave clean answers](disks-that-fail-together-said-nothing.md)
- [Once the last founder was drained, one joined server's flag shortened the retention for all](draining-the-last-founder-shortened-the-retention.md)
- [A series whose samples had been dropped for room paged as absent](dropped-samples-paged-as-absent.md)
- [The wait for a peer's echo slowed a server that was flooded, or had many rules](echoes-slowed-a-flooded-server.md)
- [Changes of rules and queries that a rollback had lost were only logged](edits-that-a-rollback-lost-are-only-logged.md)
- [The emptied source of a move said that it was ready, so the next disk was replaced too soon](emptied-source-of-a-move-was-ready.md)
- [A histogram times infinity had other buckets from a collector than from its shard](empty-buckets-times-infinity.md)
- [A collector could forget the producer label, and then delete its spool](empty-producer-label-cost-the-spool.md)
- [The end of a gap paged falsely, and a short one held a rule for its whole window](end-of-a-gap-pages.md)
- [A series that was away just as its Prometheus began to push was named until it was back](ending-at-the-start-of-pushing.md)
- [Four valid pushes made every replica panic, again at each start](evicted-stream-panics.md)
- [`explain` promised summaries that never answered](explain-promised-summaries.md)
- [`explain` promised summaries that another server had given up](explain-through-mirrors.md)
- [A read error was blamed on the query, and so on the rule](failed-read-blamed-the-query.md)
- [After a read error that had passed, the log deleted a sound file](failed-read-deleted-the-log.md)
- [One failing step stopped an archive, and took sound steps with it](failed-step-stops-archive.md)
- [A target that a pair could not scrape was a clean zero](failure-in-a-pair.md)
- [A failed scrape was clean if its `up` came late or was lost](failure-in-any-order.md)
- [A failure stayed clean if its series came back before any word of it](failure-told-after-the-series-was-back.md)
- [A failed scrape was clean if its series' labels differed from those of `up`](failure-under-honor-labels.md)
- [Failures beyond the 64th were forgotten](failures-beyond-64.md)
- [A series' first gap was judged by the pace of other series](first-gap.md)
- [Three fixes could be taken out without a test failing](fixes-had-no-test-that-failed.md)
- [Missing hosts still sway some rules on a share, or on a load per live host](forms-of-rule-that-a-lack-still-sways.md)
- [Four of 2,000 seeds of the simulation failed on the unsafe side](four-seeds-fail-unsafely.md)
- [Lowering the retention did not free full disks](full-disks-not-freed.md)
- [A second sender's first scrape can count twice](first-piece-before-its-up.md)
- [A pair that died beside a third sender held every answer back](a-dead-pair-held-every-answer-back.md)
- [A reset from before a replica's start let a false one through](an-old-reset-explained-a-false-one.md)
- [A renamed job paged for good if its sender's upgrade overlapped it](an-overlapped-upgrade-paged-for-good.md)
- [A replica's backlog of over 15 minutes was not held to one view](an-old-backlog-was-not-compared.md)
- [A server that stayed full under churn grew past `--memory`](full-server-keeps-growing.md)
- [A query for the future, or for an old cut with no `time`, was misread](future-instants-are-misread.md)
- [The time between an import and a self-dated series' first scrape was not named](gap-before-a-stamped-series-first-scrape.md)
- [`changes` of a gauge histogram rose after a checkpoint](gauge-histogram-changes-too-high.md)
- [Gone producers keep memory](gone-producers-keep-memory.md)
- [Teams could use up a producer's limits for another](teams-share-a-producers-limits.md)
- [An administrator's rule file was read into a tree outside the budget](an-administrators-yaml-is-outside-the-budget.md)
- [Half of the servers kept their old rules if the members changed while they were cut off](half-keep-old-rules-as-members-change.md)
- [URLs and headers that never ended took a server to four times its memory](heads-outside-memory.md)
- [The pods of `TestAHealthyFleet` were not always healthy](healthy-pods-lost-an-export.md)
- [A collector whose folder was damaged left an ended series absent](a-damaged-collector-left-a-series-absent.md)
- [An episode in time that a restore may have lost does not page](held-pages-come-late-or-never.md)
- [A histogram could have buckets that no float falls into](histogram-indexes.md)
- [A sum of histograms in several schemas was rounded twice](histogram-sums-were-rounded-twice.md)
- [A sum of native histograms can hold an observation twice](histograms-with-different-zero-buckets.md)
- [A series with one live sample learned no interval from its imported history](history-gave-a-young-series-no-interval.md)
- [The two sources could differ with nothing wrong, and the canary would page](honest-sources-differed.md)
- [Hosts whose samples waited behind a few refused ones could page](hosts-behind-a-few-refused-ones-paged.md)
- [Hosts whose samples wait behind one flooding host can page](hosts-behind-one-flooding-host.md)
- [Two hosts could make up a receipt, and one host's true receipt was not believed](hosts-made-up-receipts.md)
- [Nothing warned that the hosts' tokens were about to expire](hosts-tokens-expired-unannounced.md)
- [Hosts that had only one operand of a join made its group look complete](hosts-with-one-operand-made-a-group-complete.md)
- [Connections that declared a body and sent none kept out every writer](idle-uploads-keep-out-writers.md)
- [An import skipped samples if a block's `meta.json` had wrong times](import-believed-a-blocks-times.md)
- [Most of a slow job's imported history was withheld for good](import-guesses-intervals.md)
- [An import paged for targets that had left days ago](import-pages-for-the-past.md)
- [An import panicked on a block from which a range had been deleted](import-panics-on-a-tombstone.md)
- [A big target's imported failures were a clean 0, and its ended series were gaps](import-parts-lack-their-up.md)
- [A resumed import left out history, and succeeded](import-resumes-past-history.md)
- [An import passed over a damaged block in silence](import-skips-an-unreadable-block.md)
- [An import left out the newest hours of a Prometheus that takes late samples](import-skips-the-head.md)
- [A server that had joined kept the flags of that day for ever](joined-server-kept-its-first-flags.md)
- [A server was admitted, and then could not start](joiner-admitted-and-could-not-start.md)
- [A collector that was killed at its first scrape forgot the run before](killed-at-first-scrape-forgot-the-run-before.md)
- [A dated series is clean and absent if its labels change and change back before its timestamp moves](labels-that-change-back-hide-a-dated-sample.md)
- [One host could make the alerts' snapshot unreadable](large-alerts-brick-a-server.md)
- [A target that is removed while its collector is down can still page as dead](last-target-removed-during-a-restart.md)
- [One ending in imported history made every later failure and hole of its series clean](late-ending-hid-later-holes.md)
- [A late stale marker was dropped though no collector had its series at that time](late-marker-beneath-a-collector.md)
- [A rule that waited over 15 minutes for its producers fired and was never sent](late-rule-never-pages.md)
- [A late sender's ending series made every query stale](late-sender-held-the-seal.md)
- [A host was complete at steps before it had started](later-hosts-make-good-an-outage.md)
- [Moving from Prometheus 2 silenced rules on le="1", and `vouch check` said nothing](le-renamed-by-moving.md)
- [Learned queries held back the samples of collectors, and filled their memory](learned-queries-stalled-collectors.md)
- [Learned regular expressions stopped the summaries of every shard](learned-regexes-stalled-summaries.md)
- [An alert on the load per live host fired, and stayed, while a target's scrapes failed](load-per-live-host-stuck-while-scrapes-failed.md)
- [A damaged entry stopped a log for good, and `vouch recover` refused to help](log-stuck-on-damage.md)
- [The count of a long rate of a gauge histogram differed from Prometheus's](long-rate-of-a-gauge-histogram.md)
- [Lookups lacked the recorded series that had been brief](lookups-lack-recorded-series.md)
- [A pusher's loss is clean if a healthy sender could have sent the same](losses-that-look-healthy.md)
- [A pusher's lost samples were clean after two gaps, or if it came back off its schedule](lossy-pusher.md)
- [A lost cold index never came back from the replica that had sent it](lost-cold-index-never-repaired.md)
- [A failing target was clean five minutes after its collector had lost its folder](lost-folder-made-a-failure-clean.md)
- [One lost span kept a shard from ever moving](lost-samples-blocked-moves.md)
- [A file that had lost samples kept deleted ones on the disk](lost-span-kept-deleted-samples.md)
- [Damage to the same samples on every replica exhausted the servers' memory](lost-spans-multiplied.md)
- [One batch with a million lost spans stopped a shard for good](lost-spans-wedge-a-shard.md)
- [Time that one shard has lost held back the alerts of hosts in the others](lost-time-holds-the-alerts-of-other-shards.md)
- [Time that a restore or a recovery had lost was a clean zero](lost-time-was-clean.md)
- [Time that was lost in format 4 was clean again after a restart](lost-time-was-forgotten-in-format-4.md)
- [Samples that Vouch made up displaced real ones, and faked spikes](made-up-samples-pass-for-real-ones.md)
- [A rollback of under 2 s was not noticed](a-short-rollback-was-not-noticed.md)
- [Most servers that were paused together could answer without a late sample](most-servers-paused-together.md)
- [A null in OTLP's JSON became a sum of 0, or lost its export](a-null-sum-was-a-zero.md)
- [One Prometheus of a pair read nothing by remote read](a-replica-read-nothing-back.md)
- [A healthy cAdvisor behind an OpenTelemetry Collector was withheld](a-cadvisor-by-otlp-was-withheld.md)
- [A new version of an OTLP library counted twice](a-new-library-version-counted-twice.md)
- [A restart with new labels counted dated series twice](a-restart-with-new-labels-counted-dated-series-twice.md)
- [A scraped target whose clock was ahead from the start was lost in silence](a-clock-that-was-always-ahead-named-nobody.md)
- [A refused second value was stored if its producer had several senders](a-refused-second-value-was-stored.md)
- [An archive repeated or skipped samples that were still saved](an-archive-resampled-sent-series.md)
- [A removed OTLP target paged as dead, and a team's export was never whole](target-info-was-owed.md)
- [One dashboard of native histograms could kill every server](making-summaries-had-no-bound.md)
- [Many failing targets of one producer stopped its shard](many-failing-targets.md)
- [An overload, or a write token, can keep a dead host from being named](many-senders-pause-absence.md)
- [Descriptions of metrics filled servers and gateways, and only one of each metric was kept](metadata-fills-memory.md)
- [`metadata?limit_per_metric=-1` gave nothing](metadata-without-a-limit-per-metric.md)
- [Two wrong clocks of five set the time after a reboot, and so muted every page](minority-of-clocks-set-the-time.md)
- [The scrapes that were missed of a target whose clock runs fast went unnamed](missed-scrapes-of-a-target-that-is-ahead.md)
- [After a founder had moved, no server could join](moved-founder-blocked-joins.md)
- [Deleting a rule resolved an alert that another rule still fired](moving-a-rule-resolved-its-alert.md)
- [The finished move paged for a host without a name](moving-pages-for-a-nameless-host.md)
- [Deleting a rule dropped its archive, if a namesake had a shorter retention](namesake-drops-archive.md)
- [Series that each lacked another label filled the memory](narrowing-labels-ate-memory.md)
- [New folders were not synced into their parents](new-folders-were-not-synced.md)
- [A host was named whenever its slow job had a new series](new-series-of-a-slow-job.md)
- [If the first server could not reach Alertmanager, nobody paged](notifier-cut-off.md)
- [A panic in the notifier was swallowed, and no rule paged again](notifier-panic-swallowed.md)
- [An outage was no longer withheld once it was forgotten or merged](old-outages-shown-as-zero.md)
- [The last values of replaced pods can delay a page or a resolution by five minutes](old-pods-delay-a-page.md)
- [An Alertmanager that had been out of reach got old posts after new ones](old-posts-reached-alertmanager-last.md)
- [The old receipts that a collector keeps could name a loss that was none, or mark one again](old-receipts-named-a-loss-again.md)
- [One bad disk could stop a log until `vouch recover`, if a sound server had just restarted](one-bad-disk-can-need-a-recovery.md)
- [A pusher that is once very early is named for that turn](one-early-sample-is-named.md)
- [One foreign series stopped a vmagent](one-foreign-series-stopped-a-vmagent.md)
- [One host could fail a rule for the whole fleet](one-host-failed-a-rule-for-the-fleet.md)
- [One host could fill the memory with held samples, or with what old cuts need](one-host-multiplied-what-is-kept.md)
- [A few missing hosts raised and resolved alerts](one-hosts-gap-sways-a-minimum.md)
- [One server that thought it was isolated stopped dead hosts' pages, and then answers](one-isolated-server-mutes-pages.md)
- [After one odd gap, a pusher's losses were clean and its new interval was a gap for good](one-odd-gap-unsettled-a-pace.md)
- [If one of several rules of an archived name is deleted, its last steps are left out of clean answers](one-of-a-names-rules-is-deleted.md)
- [A series that only one of a pair has ended is clean and absent until the other's next scrape arrives](one-of-a-pair-ends-a-series.md)
- [When one of a pair let go of a target, it was a clean zero for good until the other's next scrape](one-of-a-pair-left-a-clean-zero.md)
- [A series that one of a pair had ended stayed a clean zero if the other was behind, or restarted](one-of-a-pair-was-behind-the-others-ending.md)
- [One import crashed every server, or ended the wrong series](one-import-crashed-every-server.md)
- [In a fleet of one or two collectors, one that was paused with the servers can keep them refusing](one-paused-host-holds-up-a-tiny-fleet.md)
- [A pushed series that stops after its first sample is named, and not withheld](one-sample-withholds-nothing.md)
- [One sender could keep a dead host from being named, and so stop all answers](one-sender-pauses-absence.md)
- [One server of this build made the log of an unreleased build useless to both](one-server-ruined-a-drafts-cluster.md)
- [After a restart, a slow Consul service or Kubernetes namespace had its healthy targets ended](one-slow-service-ended-its-targets.md)
- [A collector that federated a pair counted it twice](one-source-counts-twice.md)
- [One collector with a wrong clock kept a large cluster from starting, for good](one-witness-spoke-for-a-whole-fleet.md)
- [The chart let anybody in the cluster reload a collector and list its targets](open-status-port.md)
- [The simulation's oracle blamed two right answers on wrong clocks](oracle-and-wrong-clocks.md)
- [The simulation's oracle did not know that a slow scrape is waited for](oracle-did-not-know-that-slow-scrapes-are-waited-for.md)
- [Two oracles asked for series that had ended](oracles-asked-for-series-that-had-ended.md)
- [Some ordinary files were refused](ordinary-files-are-refused.md)
- [One bad OTLP point dropped the rest of its metric, which then became a clean 0](otlp-bad-point-drops-good-ones.md)
- [An OTLP point without a time cost half a second, and the whole push](otlp-point-without-a-time.md)
- [An OTLP point without a value was saved as 0, and a second export in a body was dropped](otlp-point-without-a-value.md)
- [Hostile OTLP exports took a gateway to gigabytes](otlp-swells-in-a-gateway.md)
- [A kubelet's lost sample can be clean among other faults](a-dated-loss-among-other-faults.md)
- [A lost zone took archives with it](a-lost-zone-took-archives-with-it.md)
- [Deleting a rule gave its archive a namesake's shorter retention](a-namesake-shortened-a-deleted-archive.md)
- [A pair's dropped series left a gap](a-pairs-dropped-series-leaves-a-gap.md)
- [Three pushed scrapes were missing during an import](a-scrape-was-missing-during-an-import.md)
- [A Pushgateway that is not bound yet fails cleanly until its up comes](a-pushgateway-that-is-not-bound-yet.md)
- [Deleting a rule emptied its steps since the deletion of its input](a-second-deletion-emptied-the-past.md)
- [A backup with `--keep` stayed with a replica that had dropped history](a-series-of-backups-stayed-with-the-smallest-replica.md)
- [A backup or a refill passed over the best replica if that faltered for a moment](a-copy-passed-over-the-best-replica.md)
- [A Pushgateway's failure was clean beside another with the same job and instance](two-pushgateways-were-one-target.md)
- [A team's failing or dead target was clean if its `up` was refused and others shared its instance](refused-ups-on-a-shared-exporter.md)
- [A team's failing rule showed its series to other teams](a-teams-rule-error-reached-other-teams.md)
- [An import erased archived steps whose samples had been deleted](an-import-made-up-for-a-deletion.md)
- [Vouch's own trouble paged for healthy hosts](own-trouble-pages-healthy-hosts.md)
- [A gateway that came and went kept a dead host from paging](a-flapping-gateway-mutes-a-dead-host.md)
- [A dead gateway could go unnoticed, and page its healthy hosts](a-dead-gateway-goes-unnoticed.md)
- [Alerts that another ruler evaluates resolve when their group is withheld](other-rulers-resolve-withheld-alerts.md)
- [After a restore, pushed hosts that were removed since the backup page as dead](a-restore-pages-removed-pushers.md)
- [The example rules missed hosts that died behind a central collector](example-rules-missed-scraped-hosts.md)
- [A Prometheus that restarted without its rules paged `HostDead`](stopped-copies-paged-as-a-host.md)
- [`DepotDark` went by labels that had ended](presence-kept-ended-labels.md)
- [A restarted server said that no host had been up](a-restarted-server-showed-no-host-up.md)
- [A host that was steadily behind never paged](a-late-host-never-paged.md)
- [Owners went on merging after the query had ended](owners-merged-after-the-query-had-ended.md)
- [A team's query, or one for the future, was parsed outside the budget](queries-were-parsed-outside-the-budget.md)
- [Changes, templates and peers' reads were parsed outside the budget](changes-were-parsed-outside-the-budget.md)
- [A long chain of recording rules filled memory](a-long-chain-of-rules-fills-memory.md)
- [Connections were bounded by the limit on open files, and not by --memory](connections-are-outside-memory.md)
- [Archiving a backlog wrote its file again for each block](a-backlog-rewrote-its-archive.md)
- [A relabelled target's dated series counted twice](relabelled-dated-series-before-their-up.md)
- [The cluster's own outage counted as a host's downtime](own-outage-pages-host-down.md)
- [The packages and the advice for 0.1 did not do what the documents said](packages-and-advice-that-failed.md)
- [A pair gains or loses a few scrapes as its interval changes](pair-at-a-change-of-interval.md)
- [A pair's backlog was counted twice for ten scrapes after its interval was raised](pair-backlog-doubled-after-a-longer-interval.md)
- [A pair whose interval was raised was counted twice from then on](pair-doubled-by-a-longer-interval.md)
- [A sample that was held for a failover was dropped if nothing followed it](pair-drops-held-samples.md)
- [A pair faked a reset after two restarts](pair-faked-a-reset-after-two-restarts.md)
- [Scrapes of one replica got a 2xx, though the cluster had them from neither](pair-drops-scrapes.md)
- [A pair's first scrape after a hole was saved twice if its replicas were nearly half an interval apart](pair-half-an-interval-apart-after-a-hole.md)
- [A pair hid a counter after a reset](pair-hid-a-counter-after-a-reset.md)
- [A pair hid a counter after a reset that its standby had missed](pair-hid-a-counter-after-a-missed-reset.md)
- [A leader's marker outlasts its standby's backlog](a-leaders-marker-outlasts-a-backlog.md)
- [A failover just after Vouch has held a pair up takes 20 s](a-failover-after-a-hold-up-is-slow.md)
- [A pair that is behind by itself keeps changing its leader](a-pair-that-is-behind-by-itself-is-dear.md)
- [A standby with no sign of a reset is hidden](a-standby-with-no-sign-of-a-reset.md)
- [An OTLP series that ended in lost time kept an older value](an-otlp-series-that-ended-in-lost-time.md)
- [A pair hid the scrape before a marker](pair-hid-the-scrape-before-a-marker.md)
- [A pair was clean while a backlog waited](pair-was-clean-while-a-backlog-waited.md)
- [A restart changed who had been up](a-restart-changed-who-had-been-up.md)
- [A pair's first scrape was saved twice if its replicas were nearly half an interval apart](pair-half-an-interval-apart.md)
- [Importing one of a pair doubled the time in which both had pushed](pair-import-doubles.md)
- [A pair was clean without a late scrape](pair-was-clean-without-a-late-scrape.md)
- [The advice for a pair of Prometheus servers doubled every page](pair-pages-twice.md)
- [Two pairs with the same replica names are taken for one pair that disagrees](pairs-that-share-their-names.md)
- [A producer's name could have any length, and a port any number of leading zeros](producers-names.md)
- [A full server kept adding producers, and one host had the limits of 65,536](producers-pass-memory.md)
- [A Prometheus that let go of a target hid the samples of its new collector](pushed-markers-hid-a-collectors-samples.md)
- [Samples that were sent under one of Vouch's own names got into its answers](pushed-samples-under-own-names.md)
- [A pushed target that failed at a new address was a clean zero](pushed-target-fails-at-a-new-address.md)
- [A pushed target that fails under new labels is a clean zero](pushed-target-fails-under-new-labels.md)
- [New and removed targets of a Prometheus paged as dead](pushed-targets-page-as-dead.md)
- [Many replicas, resources or attributes in one push cost by their square](pushes-that-cost-by-the-square.md)
- [When a shard lost its majority, pushes for the others could wait long enough to be named](pushes-wait-when-another-shard-is-lost.md)
- [A pushed target with `honor_labels` that failed at a new address was clean](pushgateway-failure-at-a-new-address.md)
- [A Pushgateway's failure is clean until its up has arrived](pushgateway-failure-before-its-up.md)
- [A Pushgateway's failure was clean if its up and its markers went through different gateways](pushgateway-failure-through-two-gateways.md)
- [A failed scrape of a Pushgateway was clean](pushgateway-failure.md)
- [Thousands of rules that are confirmed from raw samples make each other's pages late](quick-confirmations-delay-pages.md)
- [A bare range of a recorded name lacks what was sent under it](ranges-of-recorded-and-sent-series.md)
- [The count of a summed rate of a gauge histogram differed from Prometheus's](rate-of-a-gauge-histogram.md)
- [One failed read at a start set a shard's store aside, and a second deleted it](read-error-at-start-discarded-store.md)
- [A read error that passed lost samples for good](read-error-lost-samples.md)
- [Receipts named time that was not lost, and missed a single server's emptied disk](receipts-named-time-that-was-not-lost.md)
- [A recording rule hid the samples that were sent under its name, in clean answers](recorded-name-hides-samples.md)
- [Ranges and times of recorded names were wrong](recorded-steps.md)
- [A recovery emptied damaged entries without a word](recovery-blanked-entries-in-silence.md)
- [A recovery that had lost the alerts' ledger deleted the archives' files](recovery-deleted-archive-files.md)
- [A recovery discarded a whole shard because one of its files was missing](recovery-discarded-a-store-for-one-file.md)
- [A recovery looked only at logs, and discarded the stores that did not fit](recovery-ignored-checkpoints.md)
- [A recovery stopped a restored server whose backup had been deleted](recovery-stopped-restored-servers.md)
- [History that a limit refuses can withhold the groups of its producer's other jobs](refused-history-withholds-another-job.md)
- [Hosts that we had turned away paged as dead](refused-hosts-paged-as-dead.md)
- [A sample that was too old was named for minutes after the next had been saved](refused-sample-outlasted-the-next.md)
- [Series that a limit refused withheld groups that have no samples](refused-series-withhold-empty-groups.md)
- [A reload ended a server that was still joining](reload-ended-a-joining-server.md)
- [A reload of a job's timeout left healthy targets named for a gap](reload-moved-a-targets-turn.md)
- [Remote read and look-ups lacked samples that had just been acknowledged](remote-read-lacked-acknowledged-samples.md)
- [A Prometheus that read an ended native histogram remotely missed its stale marker](remote-read-lost-a-histograms-marker.md)
- [A removal never ended if the new server rebooted in mid-move](removal-stuck-after-a-reboot.md)
- [A failing target that was removed without markers never ended](removed-failing-target.md)
- [Removed founders founded a second cluster](removed-founders-founded-again.md)
- [Two servers that were removed as they were cut off kept leases that nobody waited for](removed-servers-kept-lease.md)
- [A removed target ended series that were still being scraped](removed-target-ended-anothers-series.md)
- [A renewed certificate lacked the address that it was given](renewal-ignored-a-new-address.md)
- [Deleted samples stayed on a replica that had repaired their file](repair-kept-deleted-samples.md)
- [Servers can differ under `--retention-bytes`](replicas-differ-at-the-edges.md)
- [Replicas diverged after one had dropped an old file](replicas-diverge-after-retention.md)
- [Three requests that Prometheus takes got a 400](requests-that-prometheus-takes-were-refused.md)
- [Small requests swelled a hundredfold as they were decoded, and lists as they were encoded](requests-that-swelled.md)
- [A server that restarted with old rule files took the cluster's rules back](restart-reverts-rules.md)
- [A server that started without a majority told nobody](restarted-survivor-silent.md)
- [A cut ends early once every server that knew it has restarted](restarts-end-cuts.md)
- [A forgotten flag, a restore or a server that had joined earlier shortened the retention](retention-shortened-by-nobody.md)
- [Of two sides that had each recovered, one was dropped with the samples that it had acknowledged](rival-recoveries-dropped-acknowledged-samples.md)
- [Two sides that had recovered and removed each other both went on](rivals-that-removed-each-other.md)
- [A rolled-back volume, an emptied disk and a lagging third server forked the log in silence](rolled-back-volume-and-emptied-witness.md)
- [Rules misjudged a failing namesake, a young archive and samples dropped for room](rules-ignore-what-no-producer-lacks.md)
- [A rule can page falsely around a gap](rules-misread-a-gap.md)
- [A rule that caught up misread another group's `ALERTS`](a-catch-up-misread-another-groups-alerts.md)
- [A change to the set `vouch-rules` was acknowledged and then undone](rules-set-silently-undone.md)
- [An import after a raised retention was acknowledged and thrown away](samples-below-the-floor-were-acknowledged.md)
- [Founders that had lost their disks served as a second cluster](an-emptied-zone-founded-a-second-cluster.md)
- [Pruning deleted the last backup that had lost samples](pruning-deleted-the-last-whole-backup.md)
- [A restore forgot earlier time off](a-restore-forgot-earlier-time-off.md)
- [One server's absence halted the retention](one-servers-absence-halted-the-retention.md)
- [An import left the archive of a rule with a filter wrong](an-import-left-a-filtering-archive-wrong.md)
- [A repair deleted history that was imported after a raised retention](a-repair-deleted-history-below-the-horizon.md)
- [History was refused after a raised retention](history-was-refused-after-a-raised-retention.md)
- [Samples that were lost just after a failure were clean, if its first zero was lost too](samples-lost-after-a-lost-zero.md)
- [A collector that starts without the cluster can save its first scrapes at the wrong times](scrapes-before-the-first-contact.md)
- [A second import crashed every server](second-import-crashed-every-server.md)
- [A collector whose servers were of two clusters sent to either](seeds-of-two-clusters.md)
- [Some simulated runs named or withheld too much](seeds-that-name-too-much.md)
- [Selectors with no name and lookups by a pattern lacked recorded series, and a rule's `@ end()` meant the query's](selectors-without-a-name-lacked-recorded-series.md)
- [Two senders of one counter can still fake a reset, if the shard cannot tell that there are two](senders-that-cannot-be-told-apart.md)
- [Samples that were sent as `ALERTS` were acknowledged, and missing from clean answers](sent-alerts-are-hidden.md)
- [A series that was sent under a recorded name was missed just beyond its rule's window](sent-series-beyond-a-rules-window.md)
- [A series that went while its collector lost its folder was named for five minutes](series-that-goes-with-a-lost-folder.md)
- [One refused series with 60,000 labels stopped a shard](series-with-many-labels.md)
- [Servers could contradict each other about a recovery for two hours](servers-contradicted-each-other-about-a-recovery.md)
- [A series that had stopped did not end while its shard kept having short outages](short-outages-kept-a-series-from-ending.md)
- [Signing off hid healthy targets that another collector had](signing-off-hid-targets-that-had-moved.md)
- [Signing off left no stale markers, so a clean sum counted hosts twice](signing-off-left-no-stale-markers.md)
- [A metric that only some OTLP exports have was never missed](slow-otlp-metric.md)
- [A series with a long interval was absent between its pushes](slow-series-were-absent-between-pushes.md)
- [A pair's slow target began twice](slow-target-of-a-pair-began-twice.md)
- [A small push made every replica read whole histories into memory](small-push-reads-all-history.md)
- [Some reads are clean and too short](some-reads-are-clean-and-short.md)
- [Remote read was partial in silence](remote-read-was-partial-in-silence.md)
- [Remote read is outside cuts](some-reads-are-outside-cuts.md)
- [Some refused samples named nobody](some-refusals-name-nobody.md)
- [One push of histograms with no bucket in common stalled a shard](sparse-histograms-stalled-shard.md)
- [`vouch status` said only "catching up" of a shard that waited for a dead server](status-hid-the-source-of-a-move.md)
- [Some steps of the manual and the chart fail](steps-of-the-manual-fail.md)
- [A server passed queries to whoever answered at a peer's address](stranger-at-a-peers-address.md)
- [Any newcomer could be taken for the successor of a dead host](stranger-replaces-a-dead-host.md)
- [After a restart, summaries lacked dropped samples and no longer warned of the retention](summaries-lost-retention-warning.md)
- [Summaries lost the sign of a histogram's zero](summaries-lost-the-sign-of-a-histograms-zero.md)
- [Beyond the retention, summaries count samples that the exact answer lacks](summaries-outlive-the-retention.md)
- [A server whose machine had been suspended answered without acknowledged samples](suspended-server-outstayed-lease.md)
- [A target that discovery dropped while its collector was down paged as dead](target-removed-while-collector-was-down-paged.md)
- [One team could describe another's metric](teams-reach-each-other.md)
- [Some limits on input were not stated](limits-were-not-stated.md)
- [Many alerting rules on many recording rules fill memory](many-alerts-on-many-rules-fill-memory.md)
- [An export of empty resources held a gateway's decoder](empty-resources-held-a-decoder.md)
- [A template was parsed outside the budget](a-template-was-parsed-outside-the-budget.md)
- [A host that teams share broke a join with `vouch_producer_up`](a-shared-host-broke-a-join.md)
- [One team's series muted another's host](a-guest-muted-a-host.md)
- [A team's rules have no budget of cores](a-teams-rules-have-no-budget.md)
- [A team's retention archived another's series](a-teams-retention-archived-anothers.md)
- [A Pushgateway's failure was clean under a team's token](a-teams-pushgateway-failed-cleanly.md)
- [A team's text could control the administrator's terminal](a-teams-text-controlled-the-terminal.md)
- [Widening a team's selector resolved its alerts](a-widened-team-resolved-its-alerts.md)
- [A template's regular expression exhausted the memory](a-templates-pattern-exhausted-memory.md)
- [A team's refused `up` made its target's failure clean](a-teams-refused-up-made-failures-clean.md)
- [A target with a refused `up` was named if it recovered with fewer series, or was removed](a-refused-count-proves-no-ending.md)
- [A shared instance or alert name hid a team's own](a-shared-name-hid-a-teams-own.md)
- [One team's limit blanked another's panels](one-teams-limit-blanked-anothers-panels.md)
- [Series that had ended came back beyond their team's limit](ended-series-passed-a-teams-limit.md)
- [A team's rule was held to its selector only by its text](a-teams-rule-was-held-only-by-its-text.md)
- [A team saw another's names in certificates and help texts](a-team-saw-anothers-names.md)
- [A template could resolve its alert, or grow without bound](templates-disturb-alerts.md)
- [Two tests passed or failed by the phase of the clock](tests-that-depended-on-the-grid.md)
- [Five tests could fail though Vouch was right](tests-that-failed-by-luck.md)
- [The steps of a deleted rule that had yet to be archived were empty, and not withheld](the-last-steps-of-a-deleted-rule-were-empty.md)
- [The ledger asked for a target half a minute after its removal](the-ledger-asked-for-a-removed-target.md)
- [The ledger did not know the marker that a shard had written for a dated series](the-ledger-lacked-a-shards-marker.md)
- [A dark host on the left of `or ignoring` withheld nothing](the-left-of-or-fed-no-group.md)
- [The lost half of the first OTLP export that its sender splits is clean for a while](the-lost-half-of-a-first-split-export.md)
- [A collector that starts alone with a wrong clock can lose scrapes](the-only-witness-is-gone.md)
- [The simulation's oracle did not know that a sign-off names a scrape that was due](the-oracle-knew-no-scrape-missed-at-a-sign-off.md)
- [The simulation's oracle overlooked a producer whose only sample was refused](the-oracle-overlooked-a-producer-with-nothing-saved.md)
- [A failing job whose runs are new pods never paged](the-runs-of-a-failing-job-never-paged.md)
- [The shard marked a series stale that its target still had](the-shard-marked-a-series-that-was-alive.md)
- [The simulation's collector never said that it had yet to reach a target](the-simulated-collector-told-of-no-unreached-target.md)
- [The limit on size dropped newer samples before imported history](the-size-limit-dropped-newer-samples-first.md)
- [`count(up)` as the size of a fleet forgot the dead, and true alerts resolved](the-size-of-a-fleet-forgot-its-dead.md)
- [The upgrade copied the replica that had dropped most over the others](the-upgrade-copied-the-smallest-replica.md)
- [The upgrade never ended if each replica had some damage](the-upgrade-stalled-on-three-damaged-replicas.md)
- [Time in which all servers were off counted against the retention](time-off-counted-against-the-retention.md)
- [The collector's tests now and then crashed the race detector](timer-of-no-length-crashed-the-race-detector.md)
- [A series whose timestamps went back ended, and one dated ahead kept others from ending](timestamps-that-go-back-ended-a-series.md)
- [One request of tiny batches stopped a server's writes to a shard](tiny-batches-stopped-a-writer.md)
- [A large graph, or an alerting rule, judges old steps without the series that are forgotten](too-much-is-forgotten-to-look-up.md)
- [`topk by (instance)` lost its order in summaries](topk-by-host-lost-its-order.md)
- [A silent host that had two collectors with copies of one folder can be withheld a step early](two-collectors-with-one-folder-withhold-early.md)
- [Of two episodes of one alert in one catch-up, only the last is sent](two-episodes-in-one-catch-up.md)
- [Under honor_labels, a second failure was clean if the recovery before it arrived late](two-failures-passed-for-one.md)
- [Two jobs on one URL had wrong sums when their labels changed](two-jobs-on-one-url-were-relabelled-as-one.md)
- [Two pauses of over a day in a row passed for an interval of a day](two-long-pauses-passed-for-a-daily-interval.md)
- [Two disks that were lost as a log's voters changed forked it in silence](two-lost-disks-forked-a-changing-group.md)
- [Two servers that are paused together, with all their clocks, vouch for each other's leases](two-machines-paused-together.md)
- [Two recoveries at once erased the survivor](two-recoveries-at-once.md)
- [Two sides that had each recovered without the other both went on answering](two-recoveries-both-answered.md)
- [Where two senders met, a counter seemed to be reset, and a clean rate was thousands of times too high](two-senders-faked-a-counter-reset.md)
- [Two senders could keep a dead host from being named](two-senders-pause-absence.md)
- [Two collectors that signed off left no stale markers, and a clean sum counted hosts twice](two-sign-offs-left-hosts-counted-twice.md)
- [Two simulated probes wrote one series](two-simulated-probes-wrote-one-series.md)
- [Two sources could become one series](two-sources-become-one.md)
- [Two tests of views failed on a busy machine](two-tests-met-the-limit-on-an-evaluation.md)
- [A replica of an unreleased build could make something else of the same log](unreleased-builds-could-diverge.md)
- [`vouch up` could not resume a cluster from which a server had been drained](up-failed-after-a-drain.md)
- [An upgrade crashed on a host with two senders](upgrade-crashed-on-two-senders.md)
- [`vouch verify` passed a sum that was off](verify-passed-a-sum-that-was-off.md)
- [Views that make long labels took gigabytes together](views-that-grow-labels-took-gigabytes.md)
- [Planned queries with long windows made a small server refuse new series](window-caches-refused-series.md)
- [What many operands withheld took memory outside the request's budget](withholding-was-outside-the-budget.md)
- [A server that had been suspended called a stale answer fresh](woken-server-went-by-the-old-time.md)
- [Steps stayed withheld for minutes of a backlog that had filled them](withheld-behind-a-backlog.md)
- [A clock that was briefly a month ahead deleted every sample, and stopped the cluster for a month](wrong-clock-deleted-samples.md)
- [The zeros of `up` hid a host that was up but had lost samples](zeros-of-up-hid-a-lossy-host.md)
- [The zeros of `up` muted the usual rules for a pushing host that has vanished](zeros-of-up-muted-rules-for-a-vanished-host.md)
- [The zeros of `up` came too often, vanished too soon, and had no end](zeros-of-up-outweigh.md)
- [A thawed server dropped samples again](a-thawed-server-dropped-samples-again.md)
- [The test of old archives outlasted its hosts](the-test-of-old-archives-outlasted-its-hosts.md)
- [Repeated YAML keys and a template's arguments exhausted memory](repeated-keys-and-arguments-swelled.md)
- [An eviction lost a collector's spool](an-eviction-lost-the-spool.md)
- [`helm upgrade` stopped all ingest](helm-upgrade-stopped-all-ingest.md)
- [An external label muted a moved alert](an-external-label-muted-a-moved-alert.md)
- [A server refused a configuration with Docker discovery](a-server-refused-docker-discovery.md)
- [Pruning could delete the last backup from before a loss](pruning-goes-by-counts.md)
- [A write token could make up witnesses and receipts](a-write-token-was-believed.md)
- [Damage to history that only some replicas keep was not counted as a loss](the-last-copy-of-old-history-went-unnoticed.md)
- [An OTLP counter whose start is younger than its total fakes a spike](a-young-start-with-an-old-total.md)
- [An archive keeps a sent series at its rule's interval](an-archive-keeps-sent-series-at-its-own-interval.md)
- [An import straight after a deletion invents archived points](an-import-straight-after-a-deletion-invents-points.md)
- [A deletion withheld a later import from other groups of an archived `topk`](a-grouped-topk-withheld-a-later-import.md)
- [A push with only foreign series stopped a vmagent](a-foreign-push-stops-a-vmagent.md)
- [A lone query with a very long list was refused for memory](a-query-is-refused-by-its-own-parts.md)
- [Retracting thousands of OTLP start zeros slows their exports](retracting-start-zeros-is-slow.md)
- [Three worlds and six seeds failed, for four causes](some-worlds-and-seeds-fail-untraced.md)
- [An episode that lies in unknown steps never pages](an-episode-in-unknown-steps-never-paged.md)
- [Alerts that Alertmanager refused held up later pages](refused-alerts-held-up-a-page.md)
- [An episode that ended while it was refused never paged](an-episode-that-ended-while-refused.md)
- [The alert that a cut-off server reads paged people too](a-sign-for-servers-paged-people.md)
- [Failed scrapes in a backlog were clean if their requests overtook each other](overtaken-exports-hid-a-failure.md)
- [A move from Prometheus 2 withheld histograms](a-respelled-bucket-was-missing.md)
- [A failover in a pair's first moments was named](a-new-pairs-failover-was-named.md)
- [After a recovery, two lost machines could not be replaced one at a time](two-lost-machines-could-not-be-replaced.md)
- [A fixed time was moved back as if it were a lagging panel's](a-fixed-time-passed-for-a-panels.md)
- [Scheduled backups stopped while one server was down](scheduled-backups-stopped-with-one-server.md)
- [The status called every replica whole while samples were lost](status-called-lost-samples-whole.md)
- [Some steps of the manual, and two values of the chart, did not work as written](steps-of-the-manual-that-failed.md)
- [Sent history under a recorded name depended on who asked first](a-copy-was-judged-by-the-whole-range.md)
- [A window counted a copy beside its result](a-window-counted-a-copy-beside-its-result.md)
- [A cut did not fix `ALERTS` or `vouch_server_up`](a-cut-did-not-fix-alerts.md)
- [A cut was called expired while the server that kept it was away](a-cut-was-called-expired-while-its-keeper-was-away.md)
- [After a restore, a pushed series got a stale marker that nobody had sent](a-restore-made-up-a-marker.md)
- [Late samples in the time that a restore had lost were taken for more than they showed](late-samples-in-lost-time-proved-too-much.md)
