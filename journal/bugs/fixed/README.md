# Fixed bugs

<!-- Do not edit this list, but run: go test ./docs -rewrite -->

## access

- [A change was made though its client had closed its TLS, and `/-/reload` did not look for its client at all](access/a-close-of-tls-alone-did-not-stop-a-change.md)
- [A gateway refused samples by a cut-off server's teams](access/a-gateway-believed-a-cut-off-servers-teams.md)
- [A gateway without credentials passes on changes of rules, drops and retirements](access/a-gateway-passes-on-changes.md)
- [One team's series muted another's host](access/a-guest-muted-a-host.md)
- [A header let a team read series that lack its label](access/a-header-read-beyond-a-team.md)
- [A host's token, or a standby that could not reach its targets, had others' endings named as failing](access/a-hosts-failures-named-other-producers.md)
- [A hung bucket held up a team's queries of the present](access/a-hung-bucket-held-a-teams-queries.md)
- [In a flood, a starved server could close a new connection without a reply](access/a-new-connection-is-closed-in-a-flood.md)
- [A spool was deleted while its token was refused](access/a-refused-token-deleted-the-spool.md)
- [A selector with U+FFFD kept servers down, or dropped nothing](access/a-selector-did-not-read-back.md)
- [A host that teams share broke a join with `vouch_producer_up`](access/a-shared-host-broke-a-join.md)
- [A starting server passed on every request but a team's](access/a-starting-server-refused-teams.md)
- [A team saw another's names in certificates and help texts](access/a-team-saw-anothers-names.md)
- [A team's edit took the past from the cluster's rule of that name](access/a-teams-edit-emptied-the-clusters-rule.md)
- [One team's files filled every server, and its sets locked the others out](access/a-teams-files-and-sets-had-no-size.md)
- [A Pushgateway's failure was clean under a team's token](access/a-teams-pushgateway-failed-cleanly.md)
- [A team's refused `up` made its target's failure clean](access/a-teams-refused-up-made-failures-clean.md)
- [A team's failing rule showed its series to other teams](access/a-teams-rule-error-reached-other-teams.md)
- [A team's rule was held to its selector only by its text](access/a-teams-rule-was-held-only-by-its-text.md)
- [A team's text could control the administrator's terminal](access/a-teams-text-controlled-the-terminal.md)
- [A tenant's samples were all dropped in silence, and Thanos's tenants were not kept apart](access/a-tenants-samples-were-dropped.md)
- [A token with more connections than its share kept a port from taking new ones](access/a-token-over-its-share-held-up-newcomers.md)
- [A write token could make up witnesses and receipts](access/a-write-token-was-believed.md)
- [`vouch rules apply` replaced another team's file without a word](access/apply-replaced-rules-in-silence.md)
- [In a flood, connections were closed under their next request](access/busy-connections-reset.md)
- [Connections were bounded by the limit on open files, and not by --memory](access/connections-are-outside-memory.md)
- [Series that had ended came back beyond their team's limit](access/ended-series-passed-a-teams-limit.md)
- [URLs and headers that never ended took a server to four times its memory](access/heads-outside-memory.md)
- [Nothing warned that the hosts' tokens were about to expire](access/hosts-tokens-expired-unannounced.md)
- [Some look-ups without a start needed the bucket](access/lookups-without-a-start-needed-the-bucket.md)
- [One team's limit blanked another's panels](access/one-teams-limit-blanked-anothers-panels.md)
- [A team's query, or one for the future, was parsed outside the budget](access/queries-were-parsed-outside-the-budget.md)
- [A team's failing or dead target was clean if its `up` was refused and others shared its instance](access/refused-ups-on-a-shared-exporter.md)
- [A renewed certificate lacked the address that it was given](access/renewal-ignored-a-new-address.md)
- [One team could describe another's metric](access/teams-reach-each-other.md)
- [Teams could use up a producer's limits for another](access/teams-share-a-producers-limits.md)

## alerts

- [A rule that caught up misread another group's `ALERTS`](alerts/a-catch-up-misread-another-groups-alerts.md)
- [A panel with a coarse step moved instant queries back, and delayed pages](alerts/a-coarse-panel-moved-instant-queries.md)
- [`count(up == 0 or ok == 0) > 0` did not page for dead hosts for five minutes](alerts/a-count-of-alternatives-missed-dead-hosts.md)
- [A cut did not fix `ALERTS` or `vouch_server_up`](alerts/a-cut-did-not-fix-alerts.md)
- [A cut did not fix `vouch_producer_up` and its like](alerts/a-cut-did-not-fix-the-producers-series.md)
- [A server that was cut off paged that rules are unknown, if no alert showed that the others decide](alerts/a-cut-off-server-pages-for-the-others.md)
- [A rule that reads itself had no readings](alerts/a-cycle-had-no-readings.md)
- [A dark depot paged for the others' share of a total](alerts/a-dark-depot-raised-the-share-of-the-others.md)
- [A dark host's alert resolved after 15 minutes](alerts/a-dark-hosts-alert-resolved.md)
- [A dead gateway could go unnoticed, and page its healthy hosts](alerts/a-dead-gateway-goes-unnoticed.md)
- [A dead gateway paged the healthy host whose scrape had come in part](alerts/a-dead-gateway-pages-a-host-with-half-a-scrape.md)
- [A dead host's page had an error for a label](alerts/a-dead-hosts-page-had-an-error-for-a-label.md)
- [On an overloaded server, a dead host's page waited for every rule that needs raw samples](alerts/a-dead-hosts-page-waited-for-all-rules.md)
- [A rolling deploy paged on the last values of the replaced pods](alerts/a-deploy-paged-on-the-old-pods-last-values.md)
- [A template that doubled a text, or YAML's aliases, exhausted a server's memory](alerts/a-doubled-text-and-aliases-swelled.md)
- [`vouch drop` overlooked alerts on series that are yet to come](alerts/a-drop-overlooked-series-to-come.md)
- [A gateway that came and went kept a dead host from paging](alerts/a-flapping-gateway-mutes-a-dead-host.md)
- [A formatted PrometheusRule was refused, and the rules' filters were ignored](alerts/a-formatted-rule-object-was-refused.md)
- [After a short gap in all hosts, too high a load was held back for a whole window](alerts/a-gap-held-back-a-load-for-a-window.md)
- [A sum of gauges against a multiple of the live hosts paged for a dead one](alerts/a-gauge-per-live-host-paged-for-a-dead-one.md)
- [A page that was held back waited a second `for`](alerts/a-held-page-waited-a-second-for.md)
- [A hung gateway paged healthy hosts whose queues were spread over gateways](alerts/a-hung-gateway-paged-the-hosts-of-split-queues.md)
- [A hung gateway paged every healthy host](alerts/a-hung-gateway-pages-every-host.md)
- [Once a server had joined, going back to earlier rule files by restarts never took effect](alerts/a-joined-server-kept-rules-from-going-back.md)
- [A server that was joining could answer by rules that an acknowledged edit had replaced](alerts/a-joiner-answered-by-old-rules.md)
- [A snapshot of the alerts that version 0.2 had written too large could not be loaded](alerts/a-large-snapshot-of-0-2-was-refused.md)
- [An alert that was raised late, and had ended, could go on firing for an hour](alerts/a-late-alert-fired-for-an-hour.md)
- [A late alert fired for an hour if the last rule was deleted and the servers then restarted](alerts/a-late-alert-outlived-its-rule.md)
- [A late episode paged nobody, paged twice, or was only a ticket](alerts/a-late-episode-was-cut-short.md)
- [A host that was steadily behind never paged](alerts/a-late-host-never-paged.md)
- [A late sender made the canary page](alerts/a-late-sender-made-the-canary-page.md)
- [An alert with a long expression crashed every server that notified](alerts/a-long-expression-crashed-the-notifier.md)
- [A look-up by a pattern for names lacked `ALERTS`](alerts/a-look-up-by-a-pattern-lacked-alerts.md)
- [A template that looked its host up in a query was cut short when many alerts fired](alerts/a-look-up-in-a-template-was-cut-short.md)
- [A missing host's falling gauge was kept flat, and that confirmed a false alert](alerts/a-missing-hosts-falling-gauge-was-kept-flat.md)
- [An upgrade paged for every host of an Operator's pair](alerts/a-move-or-an-upgrade-pages.md)
- [The page for an alert of an outage was lost if the servers came back one after another](alerts/a-page-of-an-outage-was-cut-short.md)
- [A page's link did not have the rule's reading](alerts/a-pages-link-lacks-its-reading.md)
- [A pod that had been replaced under a second ago was counted beside its successor](alerts/a-pod-replaced-a-moment-ago-was-counted-twice.md)
- [A pod that stopped before its agent paged as down after a deploy](alerts/a-pod-that-stopped-before-its-agent-paged.md)
- [A query with a pattern for names lacks `ALERTS`](alerts/a-query-by-a-pattern-lacks-alerts.md)
- [A ramp that had ended passed for a trend, and confirmed a false page](alerts/a-ramp-that-had-ended-passed-for-a-trend.md)
- [After a recovery, an alert that had just resolved went on firing, and its next episode paged nobody](alerts/a-recovery-dropped-unsent-resolutions.md)
- [A recovery resolved `VouchServerDown` for a server that was still dead](alerts/a-recovery-forgot-a-dead-server.md)
- [A removed pod was taken out of a summary twice](alerts/a-removed-pod-was-taken-out-twice.md)
- [A resolution was dropped if another server began to notify after a long outage](alerts/a-resolution-was-dropped-after-an-outage.md)
- [A collector that was restarted between two scrapes paged as a dead host](alerts/a-restarted-collector-paged-as-a-dead-host.md)
- [A restarted server said that no host had been up](alerts/a-restarted-server-showed-no-host-up.md)
- [After a restore, a target that was removed since the backup pages as a dead host](alerts/a-restore-loses-a-removal.md)
- [A restore paged for hosts that only an import had sent](alerts/a-restore-paged-for-imported-hosts.md)
- [A restore paged `VouchRulesUnknown` though all was well](alerts/a-restore-paged-for-unknown-rules.md)
- [A restore pages `VouchRulesUnknown` until the rules have caught up](alerts/a-restore-pages-until-the-rules-catch-up.md)
- [A restore can resolve a true alert whose host has yet to send again](alerts/a-restore-resolves-a-late-senders-alert.md)
- [A restore sent the backup's resolution of an alert that had fired again since](alerts/a-restore-sent-an-old-resolution.md)
- [A restore raised `VouchServerDown` for every server](alerts/a-restore-took-all-servers-for-down.md)
- [A rule file that was made to swell crashed each server in turn](alerts/a-rule-file-made-to-swell.md)
- [A team could page and record as another by way of `scalar`](alerts/a-scalar-lent-its-labels.md)
- [Three pushed scrapes were missing during an import](alerts/a-scrape-was-missing-during-an-import.md)
- [A server refused a configuration with Docker discovery](alerts/a-server-refused-docker-discovery.md)
- [A server whose reads hung kept its rules, and they did not page](alerts/a-server-that-could-not-evaluate-kept-its-rules.md)
- [A file in the shadow raised and resolved live pages](alerts/a-shadow-file-changes-live-pages.md)
- [A share by a label that only one metric has paged for the healthy tenants](alerts/a-share-by-a-label-of-one-metric-paged.md)
- [A shared instance or alert name hid a team's own](alerts/a-shared-name-hid-a-teams-own.md)
- [An alert of a few seconds in a short outage was sent only as resolved](alerts/a-short-alert-in-a-short-outage.md)
- [An alert that begins and ends in the 3 s after the notifying server dies is sent only as resolved](alerts/a-short-alert-while-the-notifier-changes.md)
- [A short last episode in a catch-up could lose the page of a long one before it](alerts/a-short-episode-hid-a-long-one.md)
- [A shorter interval paged for the past](alerts/a-shorter-interval-paged-for-the-past.md)
- [The alert that a cut-off server reads paged people too](alerts/a-sign-for-servers-paged-people.md)
- [A slow catch-up lost an alert's second page](alerts/a-slow-catch-up-lost-a-second-page.md)
- [A healthy target that took 45 s to answer paged as a dead host](alerts/a-slow-scrape-paged-as-a-dead-host.md)
- [A sum of smoothed gauges against a multiple of the live hosts paged for a dead one](alerts/a-smoothed-gauge-per-live-host-paged.md)
- [Some spellings of a rule did not page for a dead host](alerts/a-spelling-holds-a-dead-hosts-page.md)
- [A stand-in's last post can reach Alertmanager after a newer one](alerts/a-stand-ins-last-post-comes-late.md)
- [A target that is removed just as one of a pair restarts can page as dead](alerts/a-target-that-goes-as-one-of-a-pair-restarts.md)
- [A template's loops could hold up its rule for ever](alerts/a-template-could-run-for-ever.md)
- [One team's template muted all alerts](alerts/a-template-escaped-its-count.md)
- [A template's regular expression exhausted the memory](alerts/a-templates-pattern-exhausted-memory.md)
- [A host that was over 330 s late, or late and in bursts, never paged](alerts/a-very-late-host-does-not-page.md)
- [Widening a team's selector resolved its alerts](alerts/a-widened-team-resolved-its-alerts.md)
- [A server that woke from a pause paged the next episode twice](alerts/a-woken-server-paged-twice.md)
- [A rule on the absence of `up` never fired](alerts/absent-up-never-pages.md)
- [An alert that began and ended while rules caught up paged nobody](alerts/alert-within-a-catch-up.md)
- [A CA file that was missing at the start silenced a server for good](alerts/alertmanager-ca-late.md)
- [A clean answer about `ALERTS` changed under its own cut](alerts/alerts-change-under-a-cut.md)
- [An alert resolved as more of its hosts went dark, or came back with a gap](alerts/alerts-resolved-as-more-hosts-went-dark.md)
- [A few missing hosts sway an alert that cannot be confirmed in time](alerts/alerts-that-cannot-be-confirmed.md)
- [A server answered by rules that an acknowledged edit had replaced](alerts/an-acknowledged-rule-was-unseen.md)
- [An alert that ended over 15 minutes before its rule caught up is not sent](alerts/an-alert-long-over-is-not-sent.md)
- [An alert on a selector without a metric name paged `VouchSummaryWrong`](alerts/an-alert-without-a-name-paged-summary-wrong.md)
- [An edit resolved another rule's alert](alerts/an-edit-disturbs-other-alerts.md)
- [An empty file switched alerting off](alerts/an-empty-file-switched-alerting-off.md)
- [An episode that ended while its host was cut off never paged](alerts/an-episode-in-unknown-steps-never-paged.md)
- [An episode that ended while it was refused never paged](alerts/an-episode-that-ended-while-refused.md)
- [An external label muted a moved alert](alerts/an-external-label-muted-a-moved-alert.md)
- [An import hid the scrapes just before remote write began, if the series had lately fallen](alerts/an-import-hid-scrapes-after-a-fall.md)
- [An offset counted only in whole intervals](alerts/an-offset-under-an-interval-waits-twice.md)
- [After an upgrade, a rule with `@ end()` inside a subquery froze its alerts and held up every edit](alerts/an-old-rule-froze-alerts-and-edits.md)
- [An old step of a missing host's gauge passed for a trend, and confirmed a false page](alerts/an-old-step-of-a-gauge-passed-for-a-trend.md)
- [`up == 0 or pg_up == 0` did not page for a host that died with its collector](alerts/an-or-muted-up-equals-zero.md)
- [An outage of Vouch resolved an alert on presence](alerts/an-outage-resolved-an-alert-on-presence.md)
- [An outage lost a page that rested on a delayed recorded name](alerts/an-outage-skips-delayed-recorded-steps.md)
- [A renamed job paged for good if its sender's upgrade overlapped it](alerts/an-overlapped-upgrade-paged-for-good.md)
- [A `helm upgrade` from 0.3 paged its first node's targets](alerts/an-upgrade-from-0.3-pages-its-first-node.md)
- [Any 400 counted as a delivery, so one server with a wrong scheme muted every page](alerts/any-400-counted-as-a-delivery.md)
- [A recovery blanked the snapshot of the plan or the alerts, and no query was answered again](alerts/blanked-snapshot-stopped-all-queries.md)
- [A rule on `ALERTS` was decided wrongly when it caught up](alerts/catch-up-misreads-alerts.md)
- [Confirming alerts held true pages back for 15 minutes](alerts/confirming-held-true-pages.md)
- [Confirming an alert read the whole fleet's samples, and was given up under load](alerts/confirming-read-the-whole-fleet.md)
- [Some results of a Prometheus with the same rules were counted twice](alerts/copies-of-recorded-series-count-twice.md)
- [Dark hosts raised pages that they could explain, and ended one that they had raised](alerts/dark-hosts-sway-partial-rules.md)
- [With the example for Alertmanager, any dead host muted every page that was held back](alerts/dead-host-mutes-held-back-pages.md)
- [The last values of dead hosts can delay a page on a mean or a ratio by five minutes](alerts/dead-hosts-delay-a-page-on-a-mean.md)
- [A pushed target that dies pages later than 30 s after its scrape was due](alerts/dead-pushed-targets-page-late.md)
- [A relabelled page lingered, or resolved falsely](alerts/delivered-pages-are-repeated.md)
- [A refused page counted as sent, or blocked all others](alerts/delivery-is-booked-by-the-post.md)
- [A deploy that changed an image tag, a chart or a zone was withheld, and paged](alerts/deploys-that-change-labels.md)
- [A series whose samples had been dropped for room paged as absent](alerts/dropped-samples-paged-as-absent.md)
- [The end of a gap paged falsely, and a short one held a rule for its whole window](alerts/end-of-a-gap-pages.md)
- [The example rules missed hosts that died behind a central collector](alerts/example-rules-missed-scraped-hosts.md)
- [Missing hosts still sway some rules on a share, or on a load per live host](alerts/forms-of-rule-that-a-lack-still-sways.md)
- [Grafana could not edit rules through the ruler's API](alerts/grafana-could-not-edit-rules.md)
- [Half of the servers kept their old rules if the members changed while they were cut off](alerts/half-keep-old-rules-as-members-change.md)
- [The two sources could differ with nothing wrong, and the canary would page](alerts/honest-sources-differed.md)
- [Hosts whose samples waited behind a few refused ones could page](alerts/hosts-behind-a-few-refused-ones-paged.md)
- [Hosts whose samples wait behind one flooding host could page](alerts/hosts-behind-one-flooding-host.md)
- [Hosts that version 0.2 imported paged as dead](alerts/hosts-that-0.2-imported-page.md)
- [An import paged for targets that had left days ago](alerts/import-pages-for-the-past.md)
- [One host could make the alerts' snapshot unreadable](alerts/large-alerts-brick-a-server.md)
- [The last Kubernetes target that was removed while its collector was down paged as dead](alerts/last-target-removed-during-a-restart.md)
- [A rule that waited over 15 minutes for its producers fired and was never sent](alerts/late-rule-never-pages.md)
- [An alert on the load per live host fired, and stayed, while a target's scrapes failed](alerts/load-per-live-host-stuck-while-scrapes-failed.md)
- [A long window on a recorded series held a page back](alerts/long-recorded-windows-hold-a-page.md)
- [Time that one shard has lost held back the alerts of hosts in the others](alerts/lost-time-holds-the-alerts-of-other-shards.md)
- [Many alerting rules on many recording rules fill memory](alerts/many-alerts-on-many-rules-fill-memory.md)
- [Two wrong clocks of five set the time after a reboot, and so muted every page](alerts/minority-of-clocks-set-the-time.md)
- [Deleting a rule resolved an alert that another rule still fired](alerts/moving-a-rule-resolved-its-alert.md)
- [The finished move paged for a host without a name](alerts/moving-pages-for-a-nameless-host.md)
- [If the first server could not reach Alertmanager, nobody paged](alerts/notifier-cut-off.md)
- [A panic in the notifier was swallowed, and no rule paged again](alerts/notifier-panic-swallowed.md)
- [An Alertmanager that had been out of reach got old posts after new ones](alerts/old-posts-reached-alertmanager-last.md)
- [One host could fail a rule for the whole fleet](alerts/one-host-failed-a-rule-for-the-fleet.md)
- [A few missing hosts raised and resolved alerts](alerts/one-hosts-gap-sways-a-minimum.md)
- [One server that thought it was isolated stopped dead hosts' pages, and then answers](alerts/one-isolated-server-mutes-pages.md)
- [Some ordinary files were refused](alerts/ordinary-files-are-refused.md)
- [Results were withheld from other rulers in silence](alerts/other-rulers-were-withheld-from-in-silence.md)
- [The cluster's own outage counted as a host's downtime](alerts/own-outage-pages-host-down.md)
- [Vouch's own trouble paged for healthy hosts](alerts/own-trouble-pages-healthy-hosts.md)
- [Pages went to the wrong URL, or were dropped behind a 200](alerts/pages-went-to-the-wrong-url.md)
- [The advice for a pair of Prometheus servers doubled every page](alerts/pair-pages-twice.md)
- [`DepotDark` went by labels that had ended](alerts/presence-kept-ended-labels.md)
- [Samples that were sent under one of Vouch's own names got into its answers](alerts/pushed-samples-under-own-names.md)
- [New and removed targets of a Prometheus paged as dead](alerts/pushed-targets-page-as-dead.md)
- [Thousands of rules that are confirmed from raw samples make each other's pages late](alerts/quick-confirmations-delay-pages.md)
- [A rule on rare events paged for a host that was cut off](alerts/rare-events-paged-for-a-silent-host.md)
- [With two sets of Alertmanagers, a page was lost or repeated](alerts/receipts-were-not-by-destination.md)
- [Alerts that Alertmanager refused held up later pages](alerts/refused-alerts-held-up-a-page.md)
- [Hosts that we had turned away paged as dead](alerts/refused-hosts-paged-as-dead.md)
- [Repeated YAML keys and a template's arguments exhausted memory](alerts/repeated-keys-and-arguments-swelled.md)
- [A server that restarted with old rule files took the cluster's rules back](alerts/restart-reverts-rules.md)
- [A server that started without a majority told nobody](alerts/restarted-survivor-silent.md)
- [Samples that were sent as `ALERTS` were acknowledged, and missing from clean answers](alerts/sent-alerts-are-hidden.md)
- [An export and a remote read left out another site's `ALERTS` in silence](alerts/sent-alerts-leave-no-trace.md)
- [A Prometheus that restarted without its rules paged `HostDead`](alerts/stopped-copies-paged-as-a-host.md)
- [The hosts that are left page for a share of the fleet](alerts/survivors-page-for-a-share.md)
- [A removed OTLP target paged as dead, and a team's export was never whole](alerts/target-info-was-owed.md)
- [A target that discovery dropped while its collector was down paged as dead](alerts/target-removed-while-collector-was-down-paged.md)
- [A template could resolve its alert, or grow without bound](alerts/templates-disturb-alerts.md)
- [The web page was green over refusals, and showed other numbers than it said](alerts/the-page-said-more-than-it-knew.md)
- [The ruler's API refused short names that are not in Latin letters](alerts/the-rulers-api-refused-short-names.md)
- [A failing job whose runs are new pods never paged](alerts/the-runs-of-a-failing-job-never-paged.md)
- [`count(up)` as the size of a fleet forgot the dead, and true alerts resolved](alerts/the-size-of-a-fleet-forgot-its-dead.md)
- [A large graph, or an alerting rule, judges old steps without the series that are forgotten](alerts/too-much-is-forgotten-to-look-up.md)
- [Of two episodes of one alert in one catch-up, only the last is sent](alerts/two-episodes-in-one-catch-up.md)
- [YAML's anchors crashed the reader of rule files](alerts/yaml-anchors-crashed-the-reader.md)
- [The zeros of `up` hid a host that was up but had lost samples](alerts/zeros-of-up-hid-a-lossy-host.md)
- [The zeros of `up` muted the usual rules for a pushing host that has vanished](alerts/zeros-of-up-muted-rules-for-a-vanished-host.md)
- [The zeros of `up` came too often, vanished too soon, and had no end](alerts/zeros-of-up-outweigh.md)

## before-0.4

- [Bugs](before-0.4/bugs.md): Each bug that mattered up to version 0.2, how it was found, and its fix.
- [The fixes of version 0.3](before-0.4/fixes-of-0.3.md): A line for each fix of that version.

## clocks

- [A scraped target whose clock was ahead from the start was lost in silence](clocks/a-clock-that-was-always-ahead-named-nobody.md)
- [A server whose clocks both stood still misled a collector that heard no other](clocks/a-frozen-server-misleads-a-collector.md)
- [A wrong jump of the servers' clocks was followed, though every sender knew better](clocks/a-jump-of-the-servers-alone-was-followed.md)
- [A leap of a collector's clock passed for a slow scrape](clocks/a-leap-of-the-clock-passed-for-a-slow-scrape.md)
- [A spool that was dated by a wrong clock was saved if its collector was restarted](clocks/a-misdated-spool-was-sent-by-the-next-run.md)
- [A server whose clocks had both stood still answered without acknowledged samples](clocks/a-pause-of-both-clocks-outstayed-the-lease.md)
- [A server whose clocks had both stood still took the time of its pause for now](clocks/a-paused-server-answered-for-the-past.md)
- [A restore forgot earlier time off](clocks/a-restore-forgot-earlier-time-off.md)
- [A slow first reply left the scrapes of a collector with a wrong clock some seconds off](clocks/a-slow-first-reply-misdates-scrapes.md)
- [A step of all clocks stopped a cluster for as long as one server was dead](clocks/a-step-of-all-clocks-waited-for-a-dead-server.md)
- [A server that woke from a suspension made a collector drop its spool](clocks/a-woken-server-made-collectors-drop-their-spools.md)
- [A collector that started alone with a wrong clock dropped all that it had scraped](clocks/a-wrong-clock-at-the-start-cost-the-spool.md)
- [A wrong clock at boot deleted the spool of the run before](clocks/a-wrong-clock-deleted-an-earlier-runs-spool.md)
- [The scrapes that were missed of a target whose clock runs fast went unnamed](clocks/missed-scrapes-of-a-target-that-is-ahead.md)
- [One collector with a wrong clock kept a large cluster from starting, for good](clocks/one-witness-spoke-for-a-whole-fleet.md)
- [Two servers that are paused together, with all their clocks, vouch for each other's leases](clocks/two-machines-paused-together.md)
- [A server that had been suspended called a stale answer fresh](clocks/woken-server-went-by-the-old-time.md)
- [A clock that was briefly a month ahead deleted every sample, and stopped the cluster for a month](clocks/wrong-clock-deleted-samples.md)

## completeness

- [A second sender's backlog of forgotten series counted twice](completeness/a-backlog-of-forgotten-series-counted-twice.md)
- [A healthy cAdvisor behind an OpenTelemetry Collector was withheld](completeness/a-cadvisor-by-otlp-was-withheld.md)
- [A sibling that was scraped just after a removed target ended it early](completeness/a-close-sibling-ended-a-removed-target.md)
- [A collector that died looked like one that was stopped](completeness/a-collector-stopped-without-a-word.md)
- [A collector's failed scrape could be a clean zero](completeness/a-collectors-failed-scrape-was-a-clean-zero.md)
- [A top one with a computed `k` is empty](completeness/a-computed-top-one-is-empty.md)
- [A known conflict lapsed while one sender's request was ahead of the others'](completeness/a-conflict-lapsed-between-requests.md)
- [A dead host counted as complete in a join, once its partner there had ended](completeness/a-dead-host-was-complete-in-a-join.md)
- [A pushed target that failed and was then removed could stay named as absent](completeness/a-dead-pod-was-named-after-its-removal.md)
- [Two stray samples of a dead pusher held every answer back by up to 50 s](completeness/a-dead-pushers-turns-held-answers-back.md)
- [The gaps of a pod that had left with its day were no longer withheld](completeness/a-departed-pod-was-not-withheld.md)
- [A reboot beside one bad disk named healthy hosts, and left rules undecided](completeness/a-doubt-was-taken-for-a-loss.md)
- [A sibling that was down all along ended a removed target's up early](completeness/a-down-sibling-ended-a-removed-targets-up.md)
- [A failing target is clean if it leaves its collector before the next has reported it](completeness/a-failing-target-that-is-moved-in-haste.md)
- [A target that moved from a Prometheus to a slower collector that could not reach it was a clean zero](completeness/a-failing-target-that-leaves-a-prometheus.md)
- [A failing target that was moved to another collector became a clean zero](completeness/a-failing-target-that-moved-was-a-clean-zero.md)
- [A target's failure in a backlog, or a restart, named an unrelated host whose series ended in that millisecond](completeness/a-failure-in-a-backlog-named-a-stranger.md)
- [A failure in imported history or a backlog was named only until the end of its batch](completeness/a-failure-in-history-ended-with-its-batch.md)
- [A healthy host stayed failing if its collector had lost its folder during a failure](completeness/a-failure-outlived-its-collector.md)
- [A failing target that dates its samples was clean for a while, if its collector had started in an outage](completeness/a-failure-spooled-without-notes-was-clean.md)
- [A group that was deleted during an outage stayed failing](completeness/a-feed-forgot-its-good-turns.md)
- [An import did not close the gap of a pod that had left with its day](completeness/a-filled-gap-of-a-departed-pod.md)
- [An OTLP sender that filtered out zeros passed for one that splits its exports](completeness/a-filtered-zero-proved-a-split.md)
- [A loss just after a first scrape was clean if the series had other labels than its up](completeness/a-first-gap-under-honor-labels-was-clean.md)
- [A new producer was absent though its first sample was not yet overdue](completeness/a-first-sample-was-overdue-too-soon.md)
- [A replica that lacked a series at every other scrape passed for a slower one](completeness/a-flapping-replica-passed-for-a-slower-one.md)
- [An outage was no longer withheld once the series that it was joined to was forgotten](completeness/a-forgotten-partner-withholds-nothing.md)
- [An old step could be withheld once many producers had come and gone](completeness/a-forgotten-producer-is-not-complete.md)
- [An old outage became a clean dip, since its gap was forgotten before its samples](completeness/a-gap-was-forgotten-before-its-samples.md)
- [A failure was a clean ending if its up came last, or a Collector sent it](completeness/a-guess-is-kept-as-proof.md)
- [A short hole among the first samples of a pushed series to arrive was clean, though older ones then showed its interval](completeness/a-hole-among-the-first-samples-to-arrive.md)
- [A hole behind late samples was clean, if their pushed series had ended before them](completeness/a-hole-behind-late-samples-after-an-ending.md)
- [A hole in a new series' first request was clean](completeness/a-hole-in-a-first-backlog.md)
- [A host's partials can give other values than its samples](completeness/a-host-can-lie-about-its-own-values.md)
- [A host that has only refused series left counts as retired, so windows over its earlier losses are clean](completeness/a-host-with-only-refused-series-retires.md)
- [A pusher that jitters had losses that were clean, and gaps where it had lost nothing](completeness/a-jittery-pusher-was-misjudged.md)
- [A host counted as complete in every group that a join had ever put it in](completeness/a-join-counts-former-partners.md)
- [A series that was exposed late surprised answers each time](completeness/a-lag-was-not-remembered.md)
- [A late OTLP export passed for a lost one, and a series that had simply ended was named](completeness/a-late-export-passed-for-a-lost-one.md)
- [A failure whose zeros came late ended with the last of them, though its `up` was missing after that](completeness/a-late-failure-ended-at-its-last-zero.md)
- [A late sample kept a host named as `limited` for five minutes after its refusals](completeness/a-late-sample-kept-a-refusal-open.md)
- [A late sender's new series was named, and withheld nothing](completeness/a-late-senders-new-series-withheld-nothing.md)
- [A server that was behind named a host with an older newest sample than was acknowledged](completeness/a-lifted-name-let-an-ack-pass.md)
- [A limit on other series kept an OTLP export from ending the one that it left out](completeness/a-limit-kept-an-export-from-ending-a-series.md)
- [One forgotten series had a panel count the whole fleet at each refresh](completeness/a-look-up-counted-the-fleet-at-each-refresh.md)
- [Samples that were lost just after a series came back were clean](completeness/a-loss-after-a-return-was-clean.md)
- [A lost sample went unnamed beside one that was off its schedule](completeness/a-loss-beside-a-late-sample-was-clean.md)
- [A pushed series' losses just after its target had recovered were clean](completeness/a-loss-just-after-a-failure-was-clean.md)
- [A failing target's series ended once its collector had lost its folder, if its up was another producer's](completeness/a-lost-folder-ended-a-failing-target.md)
- [A remote write that a restore has lost leaves its lookback clean](completeness/a-lost-remote-write-leaves-a-clean-lookback.md)
- [A stale marker was an ending if its target's `up` began as 0 just after it](completeness/a-marker-before-a-first-zero-was-an-ending.md)
- [A stalled series was ended by a scrape that only seemed whole](completeness/a-miscounted-scrape-ended-a-stalled-series.md)
- [The guard against false counter resets dropped acknowledged samples that nobody else had sent](completeness/a-misfit-cost-acknowledged-samples.md)
- [In a move, a push that was sent again brought the false counter reset back](completeness/a-misfit-was-saved-when-sent-again.md)
- [After a move, late samples of a series with one sender were left out](completeness/a-move-cost-other-jobs-their-late-samples.md)
- [A target that moved was clean if its old scraper let it go before the new one's next scrape](completeness/a-move-outran-the-new-collector.md)
- [A healthy target that moves from a collector to a slower Prometheus can be named as a gap in every interval](completeness/a-move-to-a-slower-prometheus-is-named.md)
- [A target that moved to a slower Prometheus was absent until that one's next scrape](completeness/a-move-to-a-slower-prometheus.md)
- [A target that moved to a slower sender whose scrapes had failed so far was clean for up to an interval](completeness/a-move-to-a-slower-sender-that-has-failed.md)
- [A target that moved from a Prometheus to a collector kept a gap that lacked nothing](completeness/a-moved-target-learned-half-its-interval.md)
- [A team's new target takes over the failure of a namesake whose sender is paused](completeness/a-namesake-takes-over-a-paused-failure.md)
- [A target that moves can be clean and absent for a moment if its next sender fails just then](completeness/a-next-sender-that-fails-leaves-a-short-hole.md)
- [Targets that a reload removed never ended if a pattern of their job matched no file](completeness/a-pattern-with-no-file-kept-removed-targets.md)
- [Two dark hosts refused a declared `max` of quantiles](completeness/a-pick-among-sketches-was-refused.md)
- [A pod that leaves discovery for over an interval and comes back failing is clean and absent](completeness/a-pod-that-comes-back-failing.md)
- [An OTLP program with a gauge `up` of 0 was withheld](completeness/a-programs-own-up-withheld-it.md)
- [A Prometheus that scraped at just the times of a collector was not seen as a scraper](completeness/a-prometheus-on-a-collectors-schedule.md)
- [A pusher that took a series over from a collector could keep the collector's interval](completeness/a-pusher-kept-its-collectors-interval.md)
- [A pusher with no schedule hid a collector's death](completeness/a-pusher-with-no-schedule-hid-a-death.md)
- [A Pushgateway that is not bound yet fails cleanly until its up comes](completeness/a-pushgateway-that-is-not-bound-yet.md)
- [A refused second value was stored if its producer had several senders](completeness/a-refused-second-value-was-stored.md)
- [A target that a limit had refused was no longer named once it failed](completeness/a-refused-targets-failure-was-clean.md)
- [A target that dates its samples was still counted twice when its labels changed](completeness/a-relabelled-dated-target-was-counted-twice.md)
- [A failing target whose labels changed became a clean zero](completeness/a-relabelled-failing-target-was-a-clean-zero.md)
- [A relabelled target whose first scrape failed had two ups](completeness/a-relabelled-target-that-fails-had-two-ups.md)
- [A target whose labels changed was counted twice for a while](completeness/a-relabelled-target-was-counted-twice.md)
- [A reload, or a move to another collector, took healthy targets out of clean sums](completeness/a-reload-ended-targets-that-stayed.md)
- [A reload that changed a source of discovery ended its healthy targets](completeness/a-reload-of-discovery-ended-healthy-targets.md)
- [A target that goes soon after its collector lost its folder was named](completeness/a-removal-after-a-lost-folder-is-named.md)
- [A target that was removed from a collector ended late, and was named as absent until then](completeness/a-removed-target-ended-late.md)
- [A request that was repeated after a restore kept an ended series absent](completeness/a-repeat-after-a-restore-withholds.md)
- [A healthy host was named for some seconds if its request hung in a server that had crashed](completeness/a-request-that-hangs-names-its-host.md)
- [A move from Prometheus 2 withheld histograms](completeness/a-respelled-bucket-was-missing.md)
- [A restarted replica's roster could differ from the others'](completeness/a-restart-changed-when-lanes-are-reviewed.md)
- [A restart changed who had been up](completeness/a-restart-changed-who-had-been-up.md)
- [A failure seemed to be over when its collector restarted](completeness/a-restart-ended-a-failure.md)
- [A collector's restart erased the outage of a target whose timestamps are tracked](completeness/a-restart-erased-a-tracked-outage.md)
- [A restart with new labels counted dated series twice](completeness/a-restart-with-new-labels-counted-dated-series-twice.md)
- [A pushed series whose stale marker a restore has lost withheld its groups for five minutes](completeness/a-restore-loses-a-pushed-marker.md)
- [After a restore, a pushed series got a stale marker that nobody had sent](completeness/a-restore-made-up-a-marker.md)
- [A retired host made good an outage in a group that it had left before](completeness/a-retired-host-made-good-a-group-that-it-had-left.md)
- [A retired host's backlog was clean for the series whose pieces had not come](completeness/a-retired-hosts-backlog-is-clean-in-part.md)
- [A collector's series ended just as it came back, if another had kept its producer live](completeness/a-returning-collectors-series-ended-early.md)
- [A pusher that jitters was absent, or had a clean loss, just after a late sample](completeness/a-rhythm-left-a-late-sample-without-an-interval.md)
- [A second scraper's samples counted twice if they came before its first up](completeness/a-scrape-before-its-first-up-counted-twice.md)
- [A scrape that never came could end a series, whose gap was then not named](completeness/a-scrape-that-never-came-ended-a-series.md)
- [The time after a scraped series' first sample was judged by a guess](completeness/a-scraped-series-first-gap-was-guessed-at.md)
- [A series that only a collector's delayed request had was named for five minutes](completeness/a-series-in-a-delayed-request.md)
- [A series that goes just after a scrape was saved in part can be named for five minutes](completeness/a-series-in-a-part-of-a-scrape.md)
- [A series of one scrape outlasted its sender's crash](completeness/a-series-of-one-scrape-outlasts-a-crash.md)
- [A series that OTLP exports had in bursts passed for a slow one, and its losses were clean](completeness/a-series-that-came-in-bursts-passed-for-a-slow-one.md)
- [A series that comes back makes good an outage from the time when it was away](completeness/a-series-that-comes-back-makes-an-outage-good.md)
- [A series that went just after its collector had lost its sample ended too early](completeness/a-series-that-goes-after-a-lost-sample.md)
- [Losses were clean just after a pushed series had been given up](completeness/a-series-that-was-given-up-lost-its-interval.md)
- [An outage was clean if its series was given up while its next sample was on the way](completeness/a-series-that-was-given-up-too-soon-was-clean.md)
- [A series that went while its collector was down got no stale marker](completeness/a-series-that-went-during-a-restart-never-ended.md)
- [The time before a marker of the shard's was clean if the target was failing](completeness/a-shards-marker-hid-the-time-before-it.md)
- [A sender that stalled for a second was named for good](completeness/a-short-stall-was-a-gap.md)
- [A collector that came back with a backlog and signed off at once hid the scrapes that it had missed](completeness/a-sign-off-before-a-first-seal.md)
- [A sign-off just after a restart hid the scrape that the restart had missed](completeness/a-sign-off-hid-a-missed-scrape.md)
- [A sign-off soon after a move from a Prometheus leaves its hosts named](completeness/a-sign-off-soon-after-a-move.md)
- [After an outage, a series that was pushed once held its host's watermark for as long as the host caught up](completeness/a-single-late-sample-held-the-watermark.md)
- [A slow producer was down before it was missing, and so withheld nothing](completeness/a-slow-producer-was-down-before-it-was-missing.md)
- [A pusher with a long interval held the watermark back after a long outage](completeness/a-slow-pusher-held-the-watermark-after-an-outage.md)
- [A series that both replicas send late can pass for one that has got new labels](completeness/a-stalled-queue-passes-for-new-labels.md)
- [A sum of a recorded minimum can be a partial total](completeness/a-sum-of-a-recorded-pick-is-partial.md)
- [A target that left discovery, returned and left again ended late](completeness/a-target-that-flapped-ended-late.md)
- [A target that went while a Prometheus and a collector both scraped it stayed in clean answers](completeness/a-target-that-goes-during-a-move.md)
- [A target that dates its own samples was named while healthy, and clean while failing](completeness/a-target-with-its-own-timestamps-was-misjudged.md)
- [A collector that thawed sealed the scrapes that it had missed](completeness/a-thawed-collector-sealed-scrapes-that-it-had-missed.md)
- [A thawed server dropped samples again](completeness/a-thawed-server-dropped-samples-again.md)
- [A failed scrape of a third replica passed for an ending](completeness/a-third-replicas-failure-was-an-ending.md)
- [`min` can give a partial total of hosts that have no `instance`](completeness/a-total-without-host-is-picked.md)
- [A target with `track_timestamps_staleness` was clean and absent for seconds as it moved to a Prometheus](completeness/a-tracked-move-left-a-short-hole.md)
- [A view without a metric name failed on histograms](completeness/a-view-without-a-metric-name-failed.md)
- [`min` and `quantile` gave a window of a recorded total that is withheld](completeness/a-window-of-a-recorded-total-was-picked.md)
- [A target that a source on the network dropped while its collector was down stayed absent](completeness/an-empty-source-left-its-last-target-absent.md)
- [An ending in the first batch of a backlog, or in an old one, hid its series' later holes](completeness/an-ending-in-a-backlog-hid-later-holes.md)
- [A pushed series with no up that ends in the millisecond in which any pushed target begins to fail is named](completeness/an-ending-in-the-millisecond-of-a-failure.md)
- [A new pusher whose history is imported before its second sample can be withheld for a moment](completeness/an-import-before-a-second-sample.md)
- [An import named a pod that had left with its day for the rest of its life](completeness/an-import-named-a-departed-pods-life.md)
- [An old sample revives a series that is forgotten, and its host is named](completeness/an-old-sample-revives-a-forgotten-series.md)
- [An OTLP series that ended in lost time kept an older value](completeness/an-otlp-series-that-ended-in-lost-time.md)
- [A named outage turned clean once two collectors had let its target go](completeness/an-outage-ended-as-two-collectors-let-go.md)
- [A named outage turned clean once a federated host had ended with it](completeness/an-outage-ended-with-a-federated-host.md)
- [An outage just after a reload was named late](completeness/an-outage-just-after-a-reload.md)
- [An OTLP export that was overtaken made its sender pass for one that splits them](completeness/an-overtaken-export-passed-for-a-split-one.md)
- [A host that seemed replaced was complete nowhere after its last sample](completeness/being-replaced-withheld-more-than-being-missed.md)
- [`count_values` judged the coverage of all its values as one](completeness/count-values-judges-its-groups-as-one.md)
- [One count_values took nine gigabytes while hosts were missing](completeness/counting-values-copied-a-label-for-each-point.md)
- [The coverage of a join was worked out outside the request's budget](completeness/coverage-outside-the-budget.md)
- [A dark group was shown if its label was derived, and one host could blank a join](completeness/derived-labels-hide-a-dark-group.md)
- [The wait for a peer's echo slowed a server that was flooded, or had many rules](completeness/echoes-slowed-a-flooded-server.md)
- [A histogram times infinity had other buckets from a collector than from its shard](completeness/empty-buckets-times-infinity.md)
- [Four valid pushes made every replica panic, again at each start](completeness/evicted-stream-panics.md)
- [A failed scrape was clean if its `up` came late or was lost](completeness/failure-in-any-order.md)
- [A failure stayed clean if its series came back before any word of it](completeness/failure-told-after-the-series-was-back.md)
- [A failed scrape was clean if its series' labels differed from those of `up`](completeness/failure-under-honor-labels.md)
- [Failures beyond the 64th were forgotten](completeness/failures-beyond-64.md)
- [A series' first gap was judged by the pace of other series](completeness/first-gap.md)
- [A server that stayed full under churn grew past `--memory`](completeness/full-server-keeps-growing.md)
- [The time between an import and a self-dated series' first scrape was not named](completeness/gap-before-a-stamped-series-first-scrape.md)
- [The pods of `TestAHealthyFleet` were not always healthy](completeness/healthy-pods-lost-an-export.md)
- [A histogram could have buckets that no float falls into](completeness/histogram-indexes.md)
- [A sum of histograms in several schemas was rounded twice](completeness/histogram-sums-were-rounded-twice.md)
- [A series with one live sample learned no interval from its imported history](completeness/history-gave-a-young-series-no-interval.md)
- [Hosts that had only one operand of a join made its group look complete](completeness/hosts-with-one-operand-made-a-group-complete.md)
- [A collector that was killed at its first scrape forgot the run before](completeness/killed-at-first-scrape-forgot-the-run-before.md)
- [A dated series is clean and absent if its labels change and change back before its timestamp moves](completeness/labels-that-change-back-hide-a-dated-sample.md)
- [Kubelets whose Prometheus was steadily late made everybody's answers stale](completeness/late-kubelets-made-answers-stale.md)
- [A late stale marker was dropped though no collector had its series at that time](completeness/late-marker-beneath-a-collector.md)
- [Late samples in the time that a restore had lost were taken for more than they showed](completeness/late-samples-in-lost-time-proved-too-much.md)
- [A host was complete at steps before it had started](completeness/later-hosts-make-good-an-outage.md)
- [The count of a long rate of a gauge histogram differed from Prometheus's](completeness/long-rate-of-a-gauge-histogram.md)
- [A pusher's lost samples were clean after two gaps, or if it came back off its schedule](completeness/lossy-pusher.md)
- [A failing target was clean five minutes after its collector had lost its folder](completeness/lost-folder-made-a-failure-clean.md)
- [One batch with a million lost spans stopped a shard for good](completeness/lost-spans-wedge-a-shard.md)
- [Time that a restore or a recovery had lost was a clean zero](completeness/lost-time-was-clean.md)
- [Samples that Vouch made up displaced real ones, and faked spikes](completeness/made-up-samples-pass-for-real-ones.md)
- [Many failing targets of one producer stopped its shard](completeness/many-failing-targets.md)
- [Descriptions of metrics filled servers and gateways, and only one of each metric was kept](completeness/metadata-fills-memory.md)
- [A host was named whenever its slow job had a new series](completeness/new-series-of-a-slow-job.md)
- [A stream of new series with one old timestamp held the watermark for a minute](completeness/new-series-with-one-old-time-hold-the-watermark.md)
- [An outage was no longer withheld once it was forgotten or merged](completeness/old-outages-shown-as-zero.md)
- [One answer about a histogram was refused after a move from Prometheus 2](completeness/one-answer-is-refused-after-a-move.md)
- [One cut gave two answers](completeness/one-cut-gave-two-answers.md)
- [After one odd gap, a pusher's losses were clean and its new interval was a gap for good](completeness/one-odd-gap-unsettled-a-pace.md)
- [After a restart, a slow Consul service or Kubernetes namespace had its healthy targets ended](completeness/one-slow-service-ended-its-targets.md)
- [Two oracles asked for series that had ended](completeness/oracles-asked-for-series-that-had-ended.md)
- [Failed scrapes in a backlog were clean if their requests overtook each other](completeness/overtaken-exports-hid-a-failure.md)
- [A producer's name could have any length, and a port any number of leading zeros](completeness/producers-names.md)
- [A full server kept adding producers, and one host had the limits of 65,536](completeness/producers-pass-memory.md)
- [A Prometheus that let go of a target hid the samples of its new collector](completeness/pushed-markers-hid-a-collectors-samples.md)
- [A pushed target that failed at a new address was a clean zero](completeness/pushed-target-fails-at-a-new-address.md)
- [A pushed target that fails under new labels is a clean zero](completeness/pushed-target-fails-under-new-labels.md)
- [A pushed target with `honor_labels` that failed at a new address was clean](completeness/pushgateway-failure-at-a-new-address.md)
- [A Pushgateway's failure was clean if its up and its markers went through different gateways](completeness/pushgateway-failure-through-two-gateways.md)
- [A failed scrape of a Pushgateway was clean](completeness/pushgateway-failure.md)
- [A ranking or an extreme shows a group that lacks its hosts](completeness/rankings-show-a-dark-group.md)
- [The count of a summed rate of a gauge histogram differed from Prometheus's](completeness/rate-of-a-gauge-histogram.md)
- [A shard whose pauses recur waited for a silent host with no deadline](completeness/recurring-pauses-hold-the-watermark.md)
- [A sample that was too old was named for minutes after the next had been saved](completeness/refused-sample-outlasted-the-next.md)
- [Series that a limit refused withheld groups that have no samples](completeness/refused-series-withhold-empty-groups.md)
- [A reload of a job's timeout left healthy targets named for a gap](completeness/reload-moved-a-targets-turn.md)
- [Remote read and look-ups lacked samples that had just been acknowledged](completeness/remote-read-lacked-acknowledged-samples.md)
- [A failing target that was removed without markers never ended](completeness/removed-failing-target.md)
- [A removed target ended series that were still being scraped](completeness/removed-target-ended-anothers-series.md)
- [Retiring a dead host brought its last values back](completeness/retiring-brings-last-values-back.md)
- [`vouch retire --match` took hosts that were sending](completeness/retiring-takes-hosts-that-are-sending.md)
- [Samples that were lost just after a failure were clean, if its first zero was lost too](completeness/samples-lost-after-a-lost-zero.md)
- [A series that went while its collector lost its folder was named for five minutes](completeness/series-that-goes-with-a-lost-folder.md)
- [One refused series with 60,000 labels stopped a shard](completeness/series-with-many-labels.md)
- [Servers could contradict each other about a recovery for two hours](completeness/servers-contradicted-each-other-about-a-recovery.md)
- [A series that had stopped did not end while its shard kept having short outages](completeness/short-outages-kept-a-series-from-ending.md)
- [Signing off hid healthy targets that another collector had](completeness/signing-off-hid-targets-that-had-moved.md)
- [A metric that only some OTLP exports have was never missed](completeness/slow-otlp-metric.md)
- [A series with a long interval was absent between its pushes](completeness/slow-series-were-absent-between-pushes.md)
- [Some refused samples named nobody](completeness/some-refusals-name-nobody.md)
- [Three worlds and six seeds failed, for four causes](completeness/some-worlds-and-seeds-fail-untraced.md)
- [Any newcomer could be taken for the successor of a dead host](completeness/stranger-replaces-a-dead-host.md)
- [The ledger asked for a target half a minute after its removal](completeness/the-ledger-asked-for-a-removed-target.md)
- [The ledger did not know the marker that a shard had written for a dated series](completeness/the-ledger-lacked-a-shards-marker.md)
- [A dark host on the left of `or ignoring` withheld nothing](completeness/the-left-of-or-fed-no-group.md)
- [The shard marked a series stale that its target still had](completeness/the-shard-marked-a-series-that-was-alive.md)
- [The time since a stray passed for a pusher's interval](completeness/the-time-since-a-stray-passed-for-an-interval.md)
- [A series whose timestamps went back ended, and one dated ahead kept others from ending](completeness/timestamps-that-go-back-ended-a-series.md)
- [A silent host that had two collectors with copies of one folder can be withheld a step early](completeness/two-collectors-with-one-folder-withhold-early.md)
- [Under honor_labels, a second failure was clean if the recovery before it arrived late](completeness/two-failures-passed-for-one.md)
- [Two jobs on one URL had wrong sums when their labels changed](completeness/two-jobs-on-one-url-were-relabelled-as-one.md)
- [Two pauses of over a day in a row passed for an interval of a day](completeness/two-long-pauses-passed-for-a-daily-interval.md)
- [One Prometheus whose samples came through two relays was a conflict](completeness/two-relays-made-a-conflict.md)
- [Two OTLP processes that sometimes exported in the same millisecond had a clean answer](completeness/two-resources-in-one-millisecond.md)
- [Two collectors that signed off left no stale markers, and a clean sum counted hosts twice](completeness/two-sign-offs-left-hosts-counted-twice.md)
- [Steps stayed withheld for minutes of a backlog that had filled them](completeness/withheld-behind-a-backlog.md)
- [What many operands withheld took memory outside the request's budget](completeness/withholding-was-outside-the-budget.md)

## ingest

- [A backlog can make a server refuse new series, though it has room](ingest/a-backlog-makes-a-roomy-server-full.md)
- [A collector's receipt could go unheeded, so that a loss was not named](ingest/a-collectors-receipt-went-unheeded.md)
- [One flipped bit in a collector's label file deleted its whole spool](ingest/a-damaged-label-file-cost-the-spool.md)
- [A drop, and its undoing, held only from a later tick](ingest/a-drop-held-only-from-the-next-tick.md)
- [A collector kept a stream for every pod that it had ever federated](ingest/a-federated-up-kept-its-stream-for-ever.md)
- [A push with only foreign series stopped a vmagent](ingest/a-foreign-push-stops-a-vmagent.md)
- [One NaN cost a Node.js program all its metrics](ingest/a-json-null-lost-a-whole-export.md)
- [A producer label that an operator had written with `echo` was ignored](ingest/a-label-with-a-newline-was-ignored.md)
- [A late reply replaced a collector's newer receipts](ingest/a-late-reply-replaced-newer-receipts.md)
- [A lost scrape was clean in imported history with a short interval](ingest/a-loss-in-quick-history-was-clean.md)
- [A new version of an OTLP library counted twice](ingest/a-new-library-version-counted-twice.md)
- [A null in OTLP's JSON became a sum of 0, or lost its export](ingest/a-null-sum-was-a-zero.md)
- [A target with a refused `up` was named if it recovered with fewer series, or was removed](ingest/a-refused-count-proves-no-ending.md)
- [A good configuration was refused, and applied all the same](ingest/a-reload-that-failed-took-effect.md)
- [A push's second pass counted another replica's samples twice](ingest/a-second-pass-counted-samples-twice.md)
- [The label of an Operator's shard broke joins, and counted a host twice](ingest/a-shards-label-broke-joins.md)
- [A collector that had seen two clusters joined one as soon as the other was silent](ingest/a-silent-cluster-lost-the-roll-call.md)
- [A starting server made a gateway save OTLP points without their instance](ingest/a-starting-server-changed-otlp-labels.md)
- [A collector that was stopped just after an outage left its spool unsent](ingest/a-stopping-collector-waited-out-its-retry.md)
- [An OpenTelemetry Collector's default batch of histograms got a 413](ingest/a-usual-batch-of-histograms-got-a-413.md)
- [An ended OTLP histogram's sum lived on](ingest/an-ended-histograms-sum-lived-on.md)
- [An import brought back samples that were deleted from the end of a long block](ingest/an-import-brings-back-the-end-of-a-long-block.md)
- [A fleet that was catching up lost its turns just as they sufficed](ingest/backlogs-lost-their-turns-as-they-caught-up.md)
- [After a visit to an empty cluster, a collector's batches were acknowledged and dropped](ingest/batches-were-acknowledged-as-replays-of-another-epoch.md)
- [A collector that had guessed its producer label wrongly lost its scrapes](ingest/both-copies-of-a-label-damaged.md)
- [A collector could forget the producer label, and then delete its spool](ingest/empty-producer-label-cost-the-spool.md)
- [A series that was away just as its Prometheus began to push was named until it was back](ingest/ending-at-the-start-of-pushing.md)
- [An import skipped samples if a block's `meta.json` had wrong times](ingest/import-believed-a-blocks-times.md)
- [Most of a slow job's imported history was withheld for good](ingest/import-guesses-intervals.md)
- [An import panicked on a block from which a range had been deleted](ingest/import-panics-on-a-tombstone.md)
- [A big target's imported failures were a clean 0, and its ended series were gaps](ingest/import-parts-lack-their-up.md)
- [An import left out the newest hours of a Prometheus that takes late samples](ingest/import-skips-the-head.md)
- [One ending in imported history made every later failure and hole of its series clean](ingest/late-ending-hid-later-holes.md)
- [The old receipts that a collector keeps could name a loss that was none, or mark one again](ingest/old-receipts-named-a-loss-again.md)
- [One foreign series stopped a vmagent](ingest/one-foreign-series-stopped-a-vmagent.md)
- [One sender could keep a dead host from being named, and so stop all answers](ingest/one-sender-pauses-absence.md)
- [One bad OTLP point dropped the rest of its metric, which then became a clean 0](ingest/otlp-bad-point-drops-good-ones.md)
- [An OTLP point without a time cost half a second, and the whole push](ingest/otlp-point-without-a-time.md)
- [An OTLP point without a value was saved as 0, and a second export in a body was dropped](ingest/otlp-point-without-a-value.md)
- [Hostile OTLP exports took a gateway to gigabytes](ingest/otlp-swells-in-a-gateway.md)
- [Scrapes of one replica got a 2xx, though the cluster had them from neither](ingest/pair-drops-scrapes.md)
- [Many replicas, resources or attributes in one push cost by their square](ingest/pushes-that-cost-by-the-square.md)
- [When a shard lost its majority, pushes for the others could wait long enough to be named](ingest/pushes-wait-when-another-shard-is-lost.md)
- [Readers kept a backlog from shrinking](ingest/readers-kept-a-backlog-from-shrinking.md)
- [Replies to remote write 2.0 and OTLP miscounted](ingest/replies-miscounted.md)
- [A collector whose servers were of two clusters sent to either](ingest/seeds-of-two-clusters.md)
- [Signing off left no stale markers, so a clean sum counted hosts twice](ingest/signing-off-left-no-stale-markers.md)
- [Two sources could become one series](ingest/two-sources-become-one.md)

## operating

- [A server skipped the end of an unreleased build's log if its `server.json` had been deleted](operating/a-drafts-log-was-skipped.md)
- [`vouch drop up` said that nothing would change, and made failures clean](operating/a-drop-of-up-hid-failures.md)
- [A flood of short-lived producers passed the memory flag](operating/a-flood-of-pods-passes-memory.md)
- [A server could not start on a disk with no free block](operating/a-full-disk-kept-a-server-from-starting.md)
- [A recovery had to be run again if its survivor had rebooted, and restarted before it heard of it](operating/a-recovery-after-a-reboot-can-need-a-second.md)
- [The page's stacked graph and heatmap drew a withheld group as zero](operating/a-stacked-graph-drew-a-withheld-group-as-zero.md)
- [A target whose timestamps had caught up was withheld for a time that it had samples for](operating/a-target-that-caught-up-was-withheld.md)
- [A template was parsed outside the budget](operating/a-template-was-parsed-outside-the-budget.md)
- [A change that its client had given up took effect when a paused server woke](operating/abandoned-changes-took-effect-late.md)
- [An administrator's rule file was read into a tree outside the budget](operating/an-administrators-yaml-is-outside-the-budget.md)
- [In an upgrade, an emptied server of the old version kept the new ones from starting](operating/an-emptied-old-server-stopped-the-new-ones.md)
- [An eviction lost a collector's spool](operating/an-eviction-lost-the-spool.md)
- [An export wiped the recent samples of the Prometheus that took it](operating/an-export-wiped-a-prometheus-head.md)
- [An import counted the samples that a drop had discarded, and succeeded](operating/an-import-counted-dropped-samples.md)
- [An import into a cluster in format 4 was misjudged for good](operating/an-import-during-the-upgrade-lost-its-notes.md)
- [`vouch import` left history out and succeeded, or took blocks that count twice](operating/an-import-left-samples-out-or-took-too-many.md)
- [An upgrade changed the last minutes of an unruly pair](operating/an-upgrade-changes-an-unruly-pairs-last-minutes.md)
- [An upgrade of the chart that left out its rules removed them all](operating/an-upgrade-of-the-chart-removed-every-rule.md)
- [An upgrade that went on after an unreleased build had written to the log left it useless to both](operating/an-upgrade-went-on-over-a-draft.md)
- [`vouch rules apply` guessed wrong at two kinds of file whose rules were mostly new](operating/apply-guessed-the-names-of-rewritten-files.md)
- [`vouch rules apply` loaded its files one by one, and rules ran on what lay between](operating/apply-loaded-files-one-by-one.md)
- [`vouch rules apply` from another checkout loaded files of one base name a second time](operating/apply-loaded-namesakes-twice.md)
- [Changes, templates and peers' reads were parsed outside the budget](operating/changes-were-parsed-outside-the-budget.md)
- [Some checks could not fail in CI, and others had been loosened](operating/checks-that-could-not-fail.md)
- [`vouch compare --sender` failed a sound move where the import ends](operating/compare-fails-where-an-import-ends.md)
- [`vouch compare` passed what it had not compared](operating/compare-passes-a-broken-move.md)
- [The documented recovery from two dead machines never ended](operating/dead-machines-never-replaced.md)
- [`vouch rules delete` said "Deleted" for a name that no file had](operating/deleted-a-rule-file-that-was-not-there.md)
- [An export of empty resources held a gateway's decoder](operating/empty-resources-held-a-decoder.md)
- [Pods that left a full server made room that was not there](operating/gone-pods-made-room-that-was-not-there.md)
- [`helm upgrade` stopped all ingest](operating/helm-upgrade-stopped-all-ingest.md)
- [Two hosts could make up a receipt, and one host's true receipt was not believed](operating/hosts-made-up-receipts.md)
- [A resumed import left out history, and succeeded](operating/import-resumes-past-history.md)
- [A server that had joined kept the flags of that day for ever](operating/joined-server-kept-its-first-flags.md)
- [A server was admitted, and then could not start](operating/joiner-admitted-and-could-not-start.md)
- [Moving from Prometheus 2 silenced rules on le="1", and `vouch check` said nothing](operating/le-renamed-by-moving.md)
- [Some limits on input were not stated](operating/limits-were-not-stated.md)
- [After a restore, a series that was sent again excused its neighbour's gap](operating/lost-time-passed-for-a-changed-label.md)
- [Time that was lost in format 4 was clean again after a restart](operating/lost-time-was-forgotten-in-format-4.md)
- [After a founder had moved, no server could join](operating/moved-founder-blocked-joins.md)
- [One server's old folder finalized an upgrade that nobody had ordered](operating/one-old-folder-finalized-the-upgrade.md)
- [One server of this build made the log of an unreleased build useless to both](operating/one-server-ruined-a-drafts-cluster.md)
- [The chart let anybody in the cluster reload a collector and list its targets](operating/open-status-port.md)
- [The packages and the advice for 0.1 did not do what the documents said](operating/packages-and-advice-that-failed.md)
- [A reload ended a server that was still joining](operating/reload-ended-a-joining-server.md)
- [`vouch rules test` showed its shifted clock](operating/rule-tests-showed-their-clock.md)
- [A change to the set `vouch-rules` was acknowledged and then undone](operating/rules-set-silently-undone.md)
- [The status called every replica whole while samples were lost](operating/status-called-lost-samples-whole.md)
- [`vouch status` said only "catching up" of a shard that waited for a dead server](operating/status-hid-the-source-of-a-move.md)
- [Some steps of the manual and the chart fail](operating/steps-of-the-manual-fail.md)
- [Some steps of the manual, and two values of the chart, did not work as written](operating/steps-of-the-manual-that-failed.md)
- [A server passed queries to whoever answered at a peer's address](operating/stranger-at-a-peers-address.md)
- [The guide's import failed where both retentions were the default](operating/the-guides-import-failed-on-defaults.md)
- [The upgrade copied the replica that had dropped most over the others](operating/the-upgrade-copied-the-smallest-replica.md)
- [The upgrade never ended if each replica had some damage](operating/the-upgrade-stalled-on-three-damaged-replicas.md)
- [A Pushgateway's failure was clean beside another with the same job and instance](operating/two-pushgateways-were-one-target.md)
- [A replica of an unreleased build could make something else of the same log](operating/unreleased-builds-could-diverge.md)
- [`vouch up` could not resume a cluster from which a server had been drained](operating/up-failed-after-a-drain.md)

## pairs

- [After an import, a backlog was hidden for eight seconds](pairs/a-backlog-awaited-an-old-imports-series.md)
- [A replica's backlog begins a series before a clean answer that lacked it](pairs/a-backlog-begins-a-series-sooner.md)
- [A backlog that followed an import lost scrapes at its edge](pairs/a-backlog-loses-a-scrape-at-an-imports-edge.md)
- [A cluster that was short of cores never made up the backlog of pairs](pairs/a-backlog-of-pairs-sustains-itself.md)
- [An import from a bucket merged two scraping replicas](pairs/a-buckets-replicas-were-merged.md)
- [A healthy pair whose scrapes are close together splits its histograms](pairs/a-close-pair-splits-its-histograms.md)
- [A target that a collector and only one of a pair let go is clean and absent for up to an interval](pairs/a-collector-and-one-of-a-pair-let-a-target-go.md)
- [A collector that took over from one of a pair saved its replica label](pairs/a-collector-saved-the-replica-label.md)
- [A pair that died beside a third sender held every answer back](pairs/a-dead-pair-held-every-answer-back.md)
- [A failover just after Vouch has held a pair up takes 20 s](pairs/a-failover-after-a-hold-up-is-slow.md)
- [A failover takes a histogram's buckets and its count from two replicas](pairs/a-failover-parts-buckets-from-their-count.md)
- [A failover in mid-scrape gave a clean quantile from two replicas' buckets](pairs/a-failover-splits-a-histogram.md)
- [A Pushgateway's last failure was clean if it came in one backlog with its removal](pairs/a-failure-before-a-removal-was-clean.md)
- [A federated pair's failover changed clean answers](pairs/a-federated-failover-changed-clean-answers.md)
- [A federated pair was read from its broken server](pairs/a-federated-pair-followed-its-broken-server.md)
- [A federated pair hid an outage that both servers saw](pairs/a-federated-pair-hid-an-outage-that-both-saw.md)
- [A federated pair of Prometheus 2 and 3 counted buckets twice](pairs/a-federated-pair-of-2-and-3-counted-buckets-twice.md)
- [A federated series never ended](pairs/a-federated-series-never-ended.md)
- [A gateway's replica labels did not reach the server that answered a remote read](pairs/a-gateway-kept-its-replica-labels-to-itself.md)
- [A gauge that fell between an import and a new sender lost its first live samples](pairs/a-gauge-that-falls-after-an-import-is-hidden.md)
- [Quantiles were refused once a pair's standby was upgraded to Prometheus 3](pairs/a-half-upgraded-pair-lost-its-quantiles.md)
- [A healthy pair can be named while series come and go](pairs/a-healthy-pair-is-named.md)
- [One host of a pair could hold the watermark for ever](pairs/a-hold-had-no-deadline.md)
- [A clean answer about a late pair's dated series changed](pairs/a-late-pairs-dated-series-can-change.md)
- [A replica's late queue can revise a clean answer beside a collector](pairs/a-late-queue-revises-an-answer.md)
- [A late standby counted twice in settled time, and filled no failed scrapes there](pairs/a-late-standby-counted-twice-in-settled-time.md)
- [A pair's late value was missing from clean answers while it waited for the leader](pairs/a-late-value-waited-unnamed.md)
- [A leader's backlog that comes just after its standby's changes a clean answer](pairs/a-leaders-backlog-overtakes-its-standbys.md)
- [One tenant's failing target named another's healthy series](pairs/a-neighbours-failure-named-healthy-series.md)
- [A failover in a pair's first moments was named](pairs/a-new-pairs-failover-was-named.md)
- [A pair that was federated through one address lost half its samples](pairs/a-pair-behind-one-address-lost-half.md)
- [A pair is named around one replica's failed scrape](pairs/a-pair-is-named-around-a-failed-scrape.md)
- [A pair that differed in its labels, and also faltered, could be miscounted for an interval](pairs/a-pair-that-differs-and-falters.md)
- [A pair that federated from a pair was a lasting conflict](pairs/a-pair-that-federates-a-pair.md)
- [A pair that is behind by itself keeps changing its leader](pairs/a-pair-that-is-behind-by-itself-is-dear.md)
- [A pair that keeps crashing can miscount a replaced series](pairs/a-pair-that-keeps-crashing-can-page.md)
- [A pair is counted twice while a change of labels has reached only one of the two](pairs/a-pair-whose-labels-differ.md)
- [A pair's backlog counted twice beside an import of one metric, or in deleted time](pairs/a-pairs-backlog-counted-twice-beside-an-import.md)
- [A pair's dropped series left a gap](pairs/a-pairs-dropped-series-leaves-a-gap.md)
- [A new series of a pair's second scrape can wait, though both replicas have sent it](pairs/a-pairs-new-series-waits.md)
- [A second value from one of a pair gets a 2xx, and not a 400](pairs/a-pairs-second-value.md)
- [A pod that returned to a pair, and failed its first scrape, was named for all the time it had been gone](pairs/a-pod-that-returned-to-a-pair-was-named.md)
- [A quiet counter hid whole scrapes around its target's restart](pairs/a-quiet-counter-hid-scrapes-after-a-restart.md)
- [A reload's stale markers changed a clean answer, and a failure's were kept back](pairs/a-reloads-marker-changed-a-clean-answer.md)
- [A replaced series was counted twice, and paged](pairs/a-replaced-series-was-counted-twice.md)
- [One Prometheus of a pair read nothing by remote read](pairs/a-replica-read-nothing-back.md)
- [A reset showed twice after two slow scrapes](pairs/a-reset-showed-twice-after-slow-scrapes.md)
- [A replica's restart turned a clean past into gaps](pairs/a-restart-turned-a-clean-past-into-gaps.md)
- [With one replica away, each alert that resolved named its host](pairs/a-result-that-ended-named-a-dead-replica.md)
- [A pair's result that gained a series, or slowed down, counted twice](pairs/a-result-that-grew-counted-twice.md)
- [Quantiles were refused once a standby was rolled back to Prometheus 2](pairs/a-rolled-back-standby-lost-its-quantiles.md)
- [A pair's recorded series and alerts passed for a kubelet's](pairs/a-rules-result-passed-for-a-dated-series.md)
- [Where two senders of one series meet, a sample that got a 2xx could be left out](pairs/a-sample-between-two-senders-is-left-out.md)
- [Two resets showed as three beside a slow clock](pairs/a-slow-clock-faked-a-third-reset.md)
- [A standby with no sign of a reset was hidden](pairs/a-standby-with-no-sign-of-a-reset.md)
- [A standby's backlog changed a clean answer if its leader was cut off too](pairs/a-standbys-backlog-revises-an-answer.md)
- [A target that went while a pair of Prometheus servers and a collector all scraped it could stay in clean answers](pairs/a-target-that-goes-from-a-pair-and-a-collector.md)
- [A target without an `up` was divided, and its scrapes were torn](pairs/a-target-without-an-up-was-divided.md)
- [A thawed sender's next scrape was torn](pairs/a-thawed-senders-next-scrape-was-torn.md)
- [A pair's young result without a colon counted twice](pairs/a-young-result-counts-twice.md)
- [An alert that fired again left a short gap in a healthy pair's `ALERTS`](pairs/an-alert-that-fired-again-left-a-gap.md)
- [A scrape that came early ended no series, and passed for whole at its first piece](pairs/an-early-scrape-ended-no-series.md)
- [A recording rule that was given a `job` on one replica counted twice](pairs/an-edited-rule-counted-twice.md)
- [A series that had ended was named in a pair's later gap](pairs/an-ended-series-was-named-in-a-later-gap.md)
- [A series that ended while a pair's leader was cut off had its host withheld](pairs/an-ending-during-a-cut-is-named.md)
- [An import faked a reset beside a pusher's last sample, or in a series that passed for dated](pairs/an-import-faked-a-reset-beside-a-live-sender.md)
- [An import was acknowledged, and stayed hidden](pairs/an-import-stayed-hidden.md)
- [An import took its own other slices for another scraper](pairs/an-import-was-its-own-rival.md)
- [A replica's backlog of over 15 minutes was not held to one view](pairs/an-old-backlog-was-not-compared.md)
- [A reset from before a replica's start let a false one through](pairs/an-old-reset-explained-a-false-one.md)
- [An old spool left one scrape hidden](pairs/an-old-spool-left-one-scrape-hidden.md)
- [Undoing a drop named every healthy pair](pairs/an-undone-drop-named-every-pair.md)
- [Answers did not wait for a replica whose `up` was far ahead of its series](pairs/an-up-far-ahead-of-its-series.md)
- [After an upgrade, a pair's samples went to the wrong sender](pairs/an-upgrade-gave-samples-to-the-wrong-sender.md)
- [An upgrade tore a pair's scrape](pairs/an-upgrade-tore-a-pairs-scrape.md)
- [A clean answer lacked a sample after both replicas had stalled](pairs/both-replicas-stall-in-a-first-scrape.md)
- [A collector's host was named for nothing after a pusher had copied its scrapes (fixed)](pairs/copies-of-a-collectors-scrapes-were-named.md)
- [A deleted series came back from the standby of a pair](pairs/deleted-series-returns-from-standby.md)
- [A pair's deleted time could not be filled](pairs/deleted-time-of-a-pair.md)
- [A target that a pair could not scrape was a clean zero](pairs/failure-in-a-pair.md)
- [Filling a large host stalled its shard, and a series passed for an alias](pairs/filling-a-large-host-stalled-its-shard.md)
- [Two imports counted a target twice, and one faked a reset](pairs/imports-counted-twice-or-faked-a-reset.md)
- [An Operator's shards can count a moved group twice, or a divided host by half](pairs/labels-do-not-tell-a-shards-total.md)
- [One gauge that dipped hid whole scrapes at a failover](pairs/one-gauge-hid-a-failovers-scrapes.md)
- [A pair was named though one replica was healthy](pairs/one-healthy-replica-was-not-enough.md)
- [One scrape out of turn made a labelled replica a conflict](pairs/one-odd-scrape-made-a-replica-a-conflict.md)
- [A series that only one of a pair has ended is clean and absent until the other's next scrape arrives](pairs/one-of-a-pair-ends-a-series.md)
- [When one of a pair let go of a target, it was a clean zero for good until the other's next scrape](pairs/one-of-a-pair-left-a-clean-zero.md)
- [A series that one of a pair had ended stayed a clean zero if the other was behind, or restarted](pairs/one-of-a-pair-was-behind-the-others-ending.md)
- [One replica's failed scrapes withheld a pair's recorded series](pairs/one-replicas-failed-scrapes-withheld-results.md)
- [A collector that federated a pair counted it twice](pairs/one-source-counts-twice.md)
- [The Prometheus Operator's shards passed for a pair](pairs/operator-shards-passed-for-a-pair.md)
- [Other teams' replicas locked a team out of series without `instance`](pairs/other-teams-replicas-lock-a-team-out.md)
- [Overlapping scrapes faked a reset of an untyped counter](pairs/overlapping-scrapes-faked-a-reset.md)
- [A pair's backlog was counted twice for ten scrapes after its interval was raised](pairs/pair-backlog-doubled-after-a-longer-interval.md)
- [A pair whose interval was raised was counted twice from then on](pairs/pair-doubled-by-a-longer-interval.md)
- [A sample that was held for a failover was dropped if nothing followed it](pairs/pair-drops-held-samples.md)
- [A pair faked a reset after two restarts](pairs/pair-faked-a-reset-after-two-restarts.md)
- [A pair's first scrape after a hole was saved twice if its replicas were nearly half an interval apart](pairs/pair-half-an-interval-apart-after-a-hole.md)
- [A pair's first scrape was saved twice if its replicas were nearly half an interval apart](pairs/pair-half-an-interval-apart.md)
- [A pair hid a counter after a reset that its standby had missed](pairs/pair-hid-a-counter-after-a-missed-reset.md)
- [A pair hid a counter after a reset](pairs/pair-hid-a-counter-after-a-reset.md)
- [A pair hid the scrape before a marker](pairs/pair-hid-the-scrape-before-a-marker.md)
- [Importing one of a pair doubled the time in which both had pushed](pairs/pair-import-doubles.md)
- [A pair was clean while a backlog waited](pairs/pair-was-clean-while-a-backlog-waited.md)
- [A pair was clean without a late scrape](pairs/pair-was-clean-without-a-late-scrape.md)
- [Two pairs with the same replica names are taken for one pair that disagrees](pairs/pairs-that-share-their-names.md)
- [After a move from a pair to a collector, series that changed were withheld](pairs/series-that-changed-after-a-move-from-a-pair-were-withheld.md)
- [A pair's slow target began twice](pairs/slow-target-of-a-pair-began-twice.md)
- [The judge finds a pair's acknowledged samples left out](pairs/the-judge-finds-a-pairs-samples-left-out.md)
- [A standby's backlog changes a clean answer at a long interval, or if its host has two jobs](pairs/the-seal-misses-some-stand-ins.md)
- [Three wrong worlds of new seeds](pairs/three-wrong-worlds-of-new-seeds.md)
- [One sender a turn broke imports, and closed the hole of a damaged spool](pairs/turns-broke-imports-and-damaged-spools.md)
- [Two collectors that federated counted twice, or had every sum refused](pairs/two-collectors-that-federated.md)
- [Where two senders met, a counter seemed to be reset, and a clean rate was thousands of times too high](pairs/two-senders-faked-a-counter-reset.md)
- [Two senders of one target that are in trouble got a wrong clean answer](pairs/two-senders-in-trouble-get-wrong-answers.md)
- [Two senders could keep a dead host from being named](pairs/two-senders-pause-absence.md)
- [Two worlds with a second sender are clean and empty](pairs/two-worlds-are-clean-and-empty.md)
- [Untyped gauges hid whole scrapes at a failover](pairs/untyped-gauges-hid-whole-scrapes.md)
- [An upgrade crashed on a host with two senders](pairs/upgrade-crashed-on-two-senders.md)

## queries

- [A cut from before a move to more shards was called invalid](queries/a-cut-of-fewer-shards-was-invalid.md)
- [A cut was called expired while the server that kept it was away](queries/a-cut-was-called-expired-while-its-keeper-was-away.md)
- [With one server dead, a pause of the others failed queries at once](queries/a-dead-server-and-a-pause-failed-queries.md)
- [A declared query was `unplanned` while its summaries were out of reach](queries/a-declared-query-is-unplanned-out-of-reach.md)
- [A declared query was refused as `unplanned` just after `backfilling` had turned false](queries/a-declared-query-was-briefly-unplanned.md)
- [A duplicate match was no error from summaries](queries/a-duplicate-match-is-no-error-from-summaries.md)
- [A reply that fails a check keeps its place in the line for room](queries/a-failed-sketch-keeps-the-replies-room.md)
- [A fixed time was moved back as if it were a lagging panel's](queries/a-fixed-time-passed-for-a-panels.md)
- [A forwarded refusal lost the header with its reason](queries/a-forwarded-refusal-lost-its-reason.md)
- [A query that panicked killed every server, again at each start](queries/a-query-that-panicked-killed-every-server.md)
- [A rank sketch decided a comparison wrongly beside NaNs](queries/a-rank-sketch-decided-beside-nans.md)
- [A Prometheus that read remotely got earlier gaps in silence](queries/a-remote-read-had-earlier-gaps-in-silence.md)
- [What a scope kept of absent hosts was not counted](queries/a-scopes-absentees-were-not-counted.md)
- [While hosts were absent, each new selector kept memory that was not counted](queries/absent-hosts-make-queries-keep-memory.md)
- [`+` and `-` counted some observations of native histograms twice](queries/adding-histograms-counted-twice.md)
- [A range query for a time before 1678 took all memory](queries/an-ancient-start-took-all-memory.md)
- [The bodies of requests were outside `--memory`](queries/bodies-outside-memory.md)
- [Summaries and caches outlived an import](queries/caches-outlived-an-import.md)
- [Copying a large result stalled every other query](queries/copying-a-large-result-stalled-the-others.md)
- [A long graph of new series took a server far past its memory](queries/empty-steps-took-memory.md)
- [`explain` promised summaries that never answered](queries/explain-promised-summaries.md)
- [`explain` promised summaries that another server had given up](queries/explain-through-mirrors.md)
- [`/federate` lacks the cluster's own series](queries/federation-lacks-own-series.md)
- [`/federate` refused a selector that matches everything](queries/federation-refuses-match-all.md)
- [A query for the future, or for an old cut with no `time`, was misread](queries/future-instants-are-misread.md)
- [Connections that declared a body and sent none kept out every writer](queries/idle-uploads-keep-out-writers.md)
- [A late sender's ending series made every query stale](queries/late-sender-held-the-seal.md)
- [`metadata?limit_per_metric=-1` gave nothing](queries/metadata-without-a-limit-per-metric.md)
- [One host could fill the memory with held samples, or with what old cuts need](queries/one-host-multiplied-what-is-kept.md)
- [Remote read had the cluster's own series a minute into the future](queries/remote-read-had-own-series-of-the-future.md)
- [A Prometheus that read an ended native histogram remotely missed its stale marker](queries/remote-read-lost-a-histograms-marker.md)
- [Remote read was partial in silence](queries/remote-read-was-partial-in-silence.md)
- [Three requests that Prometheus takes got a 400](queries/requests-that-prometheus-takes-were-refused.md)
- [Small requests swelled a hundredfold as they were decoded, and lists as they were encoded](queries/requests-that-swelled.md)
- [Remote read is outside cuts](queries/some-reads-are-outside-cuts.md)
- [Summaries lost the sign of a histogram's zero](queries/summaries-lost-the-sign-of-a-histograms-zero.md)
- [One request of tiny batches stopped a server's writes to a shard](queries/tiny-batches-stopped-a-writer.md)
- [`topk by (instance)` lost its order in summaries](queries/topk-by-host-lost-its-order.md)
- [The viewers of a new panel each read raw samples, one after another](queries/viewers-of-a-new-panel-read-raw-samples-in-turn.md)

## recording-rules

- [Archiving a backlog wrote its file again for each block](recording-rules/a-backlog-rewrote-its-archive.md)
- [One team's edit had another's archive refused, a retention later](recording-rules/a-closed-term-blanked-another-teams-archive.md)
- [Sent history under a recorded name depended on who asked first](recording-rules/a-copy-was-judged-by-the-whole-range.md)
- [A deletion withheld a later import from other groups of an archived `topk`](recording-rules/a-grouped-topk-withheld-a-later-import.md)
- [A long chain of recording rules filled memory](recording-rules/a-long-chain-of-rules-fills-memory.md)
- [A lost zone took archives with it](recording-rules/a-lost-zone-took-archives-with-it.md)
- [Deleting a rule gave its archive a namesake's shorter retention](recording-rules/a-namesake-shortened-a-deleted-archive.md)
- [A raised retention missed what a team had archived before it was widened](recording-rules/a-raise-missed-a-widened-teams-archive.md)
- [A ratio of two recorded names never paged while hosts were missing](recording-rules/a-ratio-of-recorded-names-never-paged.md)
- [A recording rule on `__sender__` missed a standby's backlog](recording-rules/a-rule-on-senders-missed-a-backlog.md)
- [Loading a rule replaced right imported results with wrong ones](recording-rules/a-rule-replaces-imported-results.md)
- [A recording rule that has `end()` inside a subquery and keeps its own results always fails](recording-rules/a-rule-with-end-cannot-keep-its-results.md)
- [An alerting rule on a selector with no name lacks the recorded series that merely keep its label](recording-rules/a-selector-with-no-name-in-a-rule.md)
- [A stopped copy with external labels withheld a recorded name](recording-rules/a-stopped-copy-with-external-labels-withheld-a-name.md)
- [A stopped copy withheld a recorded name](recording-rules/a-stopped-copy-withheld-a-recorded-name.md)
- [A subquery of raw samples beside a recorded name was refused, and its alert never decided](recording-rules/a-subquery-beside-a-recorded-name-stalled.md)
- [A team shortened another's archive](recording-rules/a-team-shortened-anothers-archive.md)
- [A team's retention archived another's series](recording-rules/a-teams-retention-archived-anothers.md)
- [`absent({team="x"})` pages though a recording rule has that label](recording-rules/absent-with-no-name-paged-falsely.md)
- [An archived step can lack history that no importer announced](recording-rules/an-archive-can-miss-unannounced-history.md)
- [An archive keeps a sent series at its rule's interval](recording-rules/an-archive-keeps-sent-series-at-its-own-interval.md)
- [An archive kept the partial totals of a given-up day after its object was back](recording-rules/an-archive-lacked-a-day-that-was-back.md)
- [The archive of a rule whose selector has two metrics took in no import](recording-rules/an-archive-of-two-metrics-took-no-import.md)
- [An archive overlooked what was sent under the recorded names that its rule uses](recording-rules/an-archive-overlooked-sent-series.md)
- [An archive repeated or skipped samples that were still saved](recording-rules/an-archive-resampled-sent-series.md)
- [An archived step whose window had lost time lacked the warning of that](recording-rules/an-archived-step-after-lost-time-was-clean.md)
- [Exports, remote read and `/federate` left out another site's results in silence](recording-rules/an-edges-results-left-no-trace.md)
- [An import after a deletion invented archived points, or was left out](recording-rules/an-import-after-a-deletion-invented-archived-points.md)
- [An import does not get into archived steps whose rule has been edited, or whose samples have been deleted](recording-rules/an-import-after-an-edit-is-not-archived.md)
- [An import left the archive of a rule with a filter wrong](recording-rules/an-import-left-a-filtering-archive-wrong.md)
- [An import erased archived steps whose samples had been deleted](recording-rules/an-import-made-up-for-a-deletion.md)
- [An import straight after a deletion invents archived points](recording-rules/an-import-straight-after-a-deletion-invents-points.md)
- [An archive missed an import if all servers crashed within a second of it, and could not replay it in time](recording-rules/an-import-that-no-archive-saw.md)
- [One absent host withheld a sum over a recorded name with an odd offset](recording-rules/an-odd-offset-withheld-a-sum.md)
- [An unconfirmed read spoiled later answers about a recorded name](recording-rules/an-unconfirmed-read-spoils-a-recorded-name.md)
- [An import of another metric erased the archived steps of a rule that had been edited, or whose samples had been deleted](recording-rules/an-unrelated-import-erased-an-archive.md)
- [An edit of any recording rule ended the corrections of every alerting rule](recording-rules/any-edit-of-a-recording-rule-ended-all-corrections.md)
- [A selector that takes any name had a Prometheus's copy beside a rule's result](recording-rules/any-name-has-a-copy-too.md)
- [History that came after its steps were archived never got into the archive](recording-rules/archive-hides-later-history.md)
- [A jump of the clocks expired the archives of recording rules](recording-rules/archives-expired-by-a-jump.md)
- [An archive missed an import after a restart, and had one interval for all the rules of its name](recording-rules/archives-miss-some-steps.md)
- [Expired steps are left out of an alert's window](recording-rules/expired-steps-shrink-an-alerts-window.md)
- [One failing step stopped an archive, and took sound steps with it](recording-rules/failed-step-stops-archive.md)
- [`/federate` gives a recorded total that a query withholds](recording-rules/federation-gives-a-withheld-total.md)
- [Lookups lacked the recorded series that had been brief](recording-rules/lookups-lack-recorded-series.md)
- [Deleting a rule dropped its archive, if a namesake had a shorter retention](recording-rules/namesake-drops-archive.md)
- [If one of several rules of an archived name is deleted, its last steps are left out of clean answers](recording-rules/one-of-a-names-rules-is-deleted.md)
- [A bare range of a recorded name lacks what was sent under it](recording-rules/ranges-of-recorded-and-sent-series.md)
- [A recording rule hid the samples that were sent under its name, in clean answers](recording-rules/recorded-name-hides-samples.md)
- [Ranges and times of recorded names were wrong](recording-rules/recorded-steps.md)
- [A recovery that had lost the alerts' ledger deleted the archives' files](recording-rules/recovery-deleted-archive-files.md)
- [Rules misjudged a failing namesake, a young archive and samples dropped for room](recording-rules/rules-ignore-what-no-producer-lacks.md)
- [Selectors with no name and lookups by a pattern lacked recorded series, and a rule's `@ end()` meant the query's](recording-rules/selectors-without-a-name-lacked-recorded-series.md)
- [A series that was sent under a recorded name was missed just beyond its rule's window](recording-rules/sent-series-beyond-a-rules-window.md)
- [Some reads are clean and too short](recording-rules/some-reads-are-clean-and-short.md)
- [Steps expired before they were archived](recording-rules/steps-expired-before-they-were-archived.md)
- [The steps of a deleted rule that had yet to be archived were empty, and not withheld](recording-rules/the-last-steps-of-a-deleted-rule-were-empty.md)
- [Federation, remote read and exports count a recorded name twice](recording-rules/the-ways-out-count-a-recorded-name-twice.md)

## replication

- [A replacement or a drain could stall, or fill a server](replication/a-change-of-servers-does-not-end.md)
- [A disk that was lost in a new cluster's first seconds could take a recovery](replication/a-disk-lost-during-the-founding.md)
- [A drain never ended if the server that was to take over left first](replication/a-drain-lost-its-only-heir.md)
- [A server on a folder of another cluster restarted for good](replication/a-folder-of-another-cluster-spun.md)
- [A virtual machine that was rolled back with its memory forked the log](replication/a-machine-rolled-back-with-its-memory.md)
- [A new number would have broken the feeds between 0.6 and 0.7](replication/a-new-number-broke-the-feeds-between-releases.md)
- [A recovery could state too late a position for its loss](replication/a-recovery-overstates-what-it-keeps.md)
- [`vouch recover` told the operator to start a server that was running, or to do without it](replication/a-recovery-waited-for-a-running-server.md)
- [A server went over to the other side of two recoveries, and took its side's only copy of a shard](replication/a-server-changed-sides.md)
- [A recovery came to nothing if its survivor restarted before it heard](replication/a-survivor-that-restarted-missed-its-recovery.md)
- [A reboot in mid-move and one lost disk stopped a log until `vouch recover`](replication/a-vote-given-up-after-a-reboot.md)
- [Founders that had lost their disks served as a second cluster](replication/an-emptied-zone-founded-a-second-cluster.md)
- [A server that returned on an old disk had a sound one give up its votes](replication/an-old-disk-condemned-a-sound-one.md)
- [The emptied source of a move said that it was ready, so the next disk was replaced too soon](replication/emptied-source-of-a-move-was-ready.md)
- [After a read error that had passed, the log deleted a sound file](replication/failed-read-deleted-the-log.md)
- [Most servers that were paused together could answer without a late sample](replication/most-servers-paused-together.md)
- [One bad disk could stop a log until `vouch recover`, if a sound server had just restarted](replication/one-bad-disk-can-need-a-recovery.md)
- [One lost disk stopped a cluster whose other founders had restarted at its founding](replication/one-lost-disk-stopped-a-founding.md)
- [One slow disk slowed acks, though two of three were well](replication/one-slow-disk-slows-acks.md)
- [Probing a follower stalled every log](replication/probing-a-follower-stalled-every-log.md)
- [A recovery looked only at logs, and discarded the stores that did not fit](replication/recovery-ignored-checkpoints.md)
- [A removal never ended if the new server rebooted in mid-move](replication/removal-stuck-after-a-reboot.md)
- [Removed founders founded a second cluster](replication/removed-founders-founded-again.md)
- [Two servers that were removed as they were cut off kept leases that nobody waited for](replication/removed-servers-kept-lease.md)
- [Of two sides that had each recovered, one was dropped with the samples that it had acknowledged](replication/rival-recoveries-dropped-acknowledged-samples.md)
- [Two sides that had recovered and removed each other both went on](replication/rivals-that-removed-each-other.md)
- [A rolled-back volume, an emptied disk and a lagging third server forked the log in silence](replication/rolled-back-volume-and-emptied-witness.md)
- [Two disks that were lost as a log's voters changed forked it in silence](replication/two-lost-disks-forked-a-changing-group.md)
- [After a recovery, two lost machines could not be replaced one at a time](replication/two-lost-machines-could-not-be-replaced.md)
- [Two recoveries at once erased the survivor](replication/two-recoveries-at-once.md)
- [Two sides that had each recovered without the other both went on answering](replication/two-recoveries-both-answered.md)

## storage

- [Version 0.3 could not restore a backup that was taken of it with `--keep`](storage/a-backup-before-the-upgrade-was-no-way-back.md)
- [A deletion that the network had held up deleted samples that came after its second attempt](storage/a-change-that-the-network-held-up.md)
- [A backup or a refill passed over the best replica if that faltered for a moment](storage/a-copy-passed-over-the-best-replica.md)
- [A collector whose folder was damaged left an ended series absent](storage/a-damaged-collector-left-a-series-absent.md)
- [An import brought back deleted samples if the last block's `maxTime` was damaged](storage/a-damaged-end-of-a-block-undid-a-deletion.md)
- [A damaged replica that had to replay a deletion stayed out for minutes](storage/a-damaged-replica-waited-for-a-checkpoint.md)
- [A final backup named no loss when it was restored a second time](storage/a-final-backup-was-final-twice.md)
- [With one server frozen, late samples of many hosts were never acknowledged](storage/a-frozen-server-held-up-late-samples.md)
- [A full bucket was never swept](storage/a-full-bucket-was-never-swept.md)
- [The receipt for a held verdict could show a loss that never was](storage/a-held-verdicts-receipt-showed-a-false-loss.md)
- [A server without the shard refused a query with U+FFFD](storage/a-mirror-refused-the-replacement-character.md)
- [A moved day was refused for memory, and an archive kept that failure](storage/a-moved-day-needed-more-memory.md)
- [A node that was paused while it waited for a client's close carried out a deletion when it woke](storage/a-pause-in-the-wait-for-a-close.md)
- [A lone query with a very long list was refused for memory](storage/a-query-is-refused-by-its-own-parts.md)
- [A day that was given up and refilled counted twice once its object was put back](storage/a-refilled-day-counted-twice.md)
- [A repair deleted history that was imported after a raised retention](storage/a-repair-deleted-history-below-the-horizon.md)
- [A replica whose reads hung passed for a busy one, and held up the queries and rules of healthy servers](storage/a-replica-whose-reads-hung-passed-for-a-busy-one.md)
- [A rollback of all volumes stayed unnamed if the servers restarted before a collector called](storage/a-restart-forgot-a-rollback.md)
- [A rollback of all volumes is not named as lost time if the servers are back within a second](storage/a-rollback-within-a-second.md)
- [Deleting a rule emptied its steps since the deletion of its input](storage/a-second-deletion-emptied-the-past.md)
- [A backup with `--keep` stayed with a replica that had dropped history](storage/a-series-of-backups-stayed-with-the-smallest-replica.md)
- [A rollback of under 2 s was not noticed](storage/a-short-rollback-was-not-noticed.md)
- [On a slow link no large day moved, and a hung folder kept a server from stopping](storage/a-slow-bucket-was-called-silent.md)
- [A view that was slow to match could skip series, and stay open](storage/a-slow-match-skipped-series.md)
- [A server with a small disk answered without samples that others had](storage/a-small-disk-shortened-answers.md)
- [One start with a wrong flag, on a damaged `server.json`, had the right flag refused for good](storage/a-wrong-flag-was-written-over-a-damaged-identity.md)
- [History that an import left out for the retention was a clean zero](storage/an-import-cut-by-the-retention-was-clean.md)
- [An import that does not fit in `--retention-bytes` pushes newer samples out](storage/an-import-pushes-newer-samples-out.md)
- [History that an import left out for the retention is clean, if no sample marks the cut](storage/an-import-whose-cut-cannot-be-seen.md)
- [An old backup was called whole, though its bucket had let days go](storage/an-old-backup-lacked-days-in-silence.md)
- [A log from before a recovery had the newer store set aside](storage/an-old-log-set-the-store-aside.md)
- [Once the last founder was drained, an old and smaller `--retention-bytes` came back](storage/an-old-size-limit-came-back.md)
- [A server that did not know the time could certify an answer](storage/an-unknown-time-was-certified.md)
- [A deletion of any series ended every cut](storage/any-deletion-ends-every-cut.md)
- [A recovery that blanked one batch of a collector gave up all its later ones](storage/blanked-batch-took-later-ones.md)
- [A backup or a refill could come from the replica that had dropped most](storage/copies-came-from-the-smallest-replica.md)
- [`vouch backup --check` passed a backup that could not be restored](storage/damaged-backup-called-whole.md)
- [One damaged small file kept a server down](storage/damaged-identity-kept-a-server-down.md)
- [Declared queries kept memory for each host, which no share had](storage/declared-queries-kept-memory-for-each-host.md)
- [A deletion missed the summaries whose samples the retention had dropped](storage/deletion-missed-summaries-past-retention.md)
- [Servers whose disks were all emptied, or rolled back together, gave clean answers](storage/disks-that-fail-together-said-nothing.md)
- [A backup of 0.5 crashed every server that restored it into more shards](storage/dividing-an-old-backup-crashed.md)
- [Once the last founder was drained, one joined server's flag shortened the retention for all](storage/draining-the-last-founder-shortened-the-retention.md)
- [A read error was blamed on the query, and so on the rule](storage/failed-read-blamed-the-query.md)
- [Full disks could take minutes to be freed](storage/full-disks-are-freed-late.md)
- [Lowering the retention did not free full disks](storage/full-disks-not-freed.md)
- [`changes` of a gauge histogram rose after a checkpoint](storage/gauge-histogram-changes-too-high.md)
- [History was refused after a raised retention](storage/history-was-refused-after-a-raised-retention.md)
- [An import passed over a damaged block in silence](storage/import-skips-an-unreadable-block.md)
- [History that was imported beside live samples outlived the retention](storage/imported-history-outlived-the-retention.md)
- [A damaged entry stopped a log for good, and `vouch recover` refused to help](storage/log-stuck-on-damage.md)
- [A lost cold index never came back from the replica that had sent it](storage/lost-cold-index-never-repaired.md)
- [One lost span kept a shard from ever moving](storage/lost-samples-blocked-moves.md)
- [A file that had lost samples kept deleted ones on the disk](storage/lost-span-kept-deleted-samples.md)
- [Damage to the same samples on every replica exhausted the servers' memory](storage/lost-spans-multiplied.md)
- [Moved days never left a nearly full disk](storage/moved-days-stayed-on-a-full-disk.md)
- [Series that each lacked another label filled the memory](storage/narrowing-labels-ate-memory.md)
- [New folders were not synced into their parents](storage/new-folders-were-not-synced.md)
- [`vouch give-up-day` deleted a sound day's only copy](storage/one-server-gave-up-a-sound-day.md)
- [One server's absence halted the retention](storage/one-servers-absence-halted-the-retention.md)
- [Only collectors could show a rollback, though the bucket or a backup knew of it](storage/only-collectors-could-show-a-rollback.md)
- [What a shard kept for its other replicas did not follow `--memory`](storage/outboxes-did-not-follow-memory.md)
- [What patterns compile to is not counted, in rules and held views](storage/patterns-are-not-weighed.md)
- [Pruning deleted the last backup that had lost samples](storage/pruning-deleted-the-last-whole-backup.md)
- [Pruning could delete the last backup from before a loss](storage/pruning-goes-by-counts.md)
- [One failed read at a start set a shard's store aside, and a second deleted it](storage/read-error-at-start-discarded-store.md)
- [A read error that passed lost samples for good](storage/read-error-lost-samples.md)
- [Receipts named time that was not lost, and missed a single server's emptied disk](storage/receipts-named-time-that-was-not-lost.md)
- [A recovery emptied damaged entries without a word](storage/recovery-blanked-entries-in-silence.md)
- [A recovery discarded a whole shard because one of its files was missing](storage/recovery-discarded-a-store-for-one-file.md)
- [A recovery stopped a restored server whose backup had been deleted](storage/recovery-stopped-restored-servers.md)
- [Deleted samples stayed on a replica that had repaired their file](storage/repair-kept-deleted-samples.md)
- [A forgotten flag, a restore or a server that had joined earlier shortened the retention](storage/retention-shortened-by-nobody.md)
- [An import after a raised retention was acknowledged and thrown away](storage/samples-below-the-floor-were-acknowledged.md)
- [Scheduled backups stopped while one server was down](storage/scheduled-backups-stopped-with-one-server.md)
- [One push of histograms with no bucket in common stalled a shard](storage/sparse-histograms-stalled-shard.md)
- [After a restart, summaries lacked dropped samples and no longer warned of the retention](storage/summaries-lost-retention-warning.md)
- [Beyond the retention, summaries count samples that the exact answer lacks](storage/summaries-outlive-the-retention.md)
- [A server whose machine had been suspended answered without acknowledged samples](storage/suspended-server-outstayed-lease.md)
- [Damage to history that only some replicas keep was not counted as a loss](storage/the-last-copy-of-old-history-went-unnoticed.md)
- [The limit on size dropped newer samples before imported history](storage/the-size-limit-dropped-newer-samples-first.md)
- [Time in which all servers were off counted against the retention](storage/time-off-counted-against-the-retention.md)
- [Two deletions ended the cuts of queries between them](storage/two-deletions-ended-the-cuts-between.md)
- [Planned queries with long windows made a small server refuse new series](storage/window-caches-refused-series.md)

## summaries

- [A query that was once over budget stayed without summaries](summaries/a-closed-view-stays-closed.md)
- [After a crash, a plan full of hostile queries held up the servers and their dashboards](summaries/a-hostile-plan-slows-a-restart.md)
- [A late sample passed for a retry](summaries/a-late-sample-passed-for-a-retry.md)
- [A look at the past closed a declared view, or had it backfill for ever](summaries/a-look-at-the-past-closed-a-declared-view.md)
- [A learned query with nested joins hung every collector and server](summaries/a-nested-join-hung-collectors.md)
- [A sender whose lane had been released could send a second value](summaries/a-released-lane-forgot-its-samples.md)
- [An acknowledged piece of a scrape was lost after a long stop or a restore](summaries/an-acknowledged-piece-was-judged-again.md)
- [An acknowledged set was unseen on other servers, or not yet planned](summaries/an-acknowledged-set-was-unseen.md)
- [New panels hung for 30 s while one server's HTTP port was blocked](summaries/an-unreachable-writer-hung-new-panels.md)
- [An upgrade leaves out declared queries that fitted](summaries/an-upgrade-leaves-out-queries-that-fitted.md)
- [Answers from summaries were built outside the budget of memory](summaries/answers-are-built-outside-the-budget.md)
- [A graph that raw samples would answer was refused for its summaries](summaries/asking-again-is-refused-for-good.md)
- [Builds and mends outlived their readers, and a panic in one ended the server](summaries/builds-and-mends-outlived-their-readers.md)
- [An interval or offset of centuries kept servers unready, or failed all changes of rules](summaries/centuries-in-a-rule.md)
- [Dashboards were planned with texts that Grafana does not send](summaries/dashboards-were-planned-with-other-texts.md)
- [Changes of rules and queries that a rollback had lost were only logged](summaries/edits-that-a-rollback-lost-are-only-logged.md)
- [Learned queries held back the samples of collectors, and filled their memory](summaries/learned-queries-stalled-collectors.md)
- [Learned regular expressions stopped the summaries of every shard](summaries/learned-regexes-stalled-summaries.md)
- [Learning kept a server from becoming ready](summaries/learning-kept-a-server-unready.md)
- [One dashboard of native histograms could kill every server](summaries/making-summaries-had-no-bound.md)
- [One import crashed every server, or ended the wrong series](summaries/one-import-crashed-every-server.md)
- [One pause of the process made a healthy view costly](summaries/one-pause-made-a-view-costly.md)
- [Owners went on merging after the query had ended](summaries/owners-merged-after-the-query-had-ended.md)
- [Replicas diverged after one had dropped an old file](summaries/replicas-diverge-after-retention.md)
- [A second import crashed every server](summaries/second-import-crashed-every-server.md)
- [A small push made every replica read whole histories into memory](summaries/small-push-reads-all-history.md)
- [Declared and learned queries have no share of memory](summaries/the-plan-has-no-share-of-memory.md)
- [`vouch verify` passed a sum that was off](summaries/verify-passed-a-sum-that-was-off.md)
- [Views that make long labels took gigabytes together](summaries/views-that-grow-labels-took-gigabytes.md)

## testing

- [A browser test's click could miss the button that verifies](testing/a-click-missed-the-verify-button.md)
- [The simulation wanted a step shown that a killed collector had never sealed](testing/a-killed-collectors-last-steps-are-withheld.md)
- [The small fleet's test failed now and then after a collector's restart](testing/a-restart-in-the-small-fleet.md)
- [An import could end before its test killed it](testing/an-import-ended-before-its-test-killed-it.md)
- [Three fixes could be taken out without a test failing](testing/fixes-had-no-test-that-failed.md)
- [Four of 2,000 seeds of the simulation failed on the unsafe side](testing/four-seeds-fail-unsafely.md)
- [The simulation's oracle blamed two right answers on wrong clocks](testing/oracle-and-wrong-clocks.md)
- [The simulation's oracle did not know that a slow scrape is waited for](testing/oracle-did-not-know-that-slow-scrapes-are-waited-for.md)
- [Some simulated runs named or withheld too much](testing/seeds-that-name-too-much.md)
- [Tests of the heap count what is not theirs](testing/tests-of-the-heap-count-what-is-not-theirs.md)
- [Two tests passed or failed by the phase of the clock](testing/tests-that-depended-on-the-grid.md)
- [Five tests could fail though Vouch was right](testing/tests-that-failed-by-luck.md)
- [The simulation's oracle did not know that a sign-off names a scrape that was due](testing/the-oracle-knew-no-scrape-missed-at-a-sign-off.md)
- [The simulation's oracle overlooked a producer whose only sample was refused](testing/the-oracle-overlooked-a-producer-with-nothing-saved.md)
- [The simulation's collector never said that it had yet to reach a target](testing/the-simulated-collector-told-of-no-unreached-target.md)
- [The test of old archives outlasted its hosts](testing/the-test-of-old-archives-outlasted-its-hosts.md)
- [The collector's tests now and then crashed the race detector](testing/timer-of-no-length-crashed-the-race-detector.md)
- [Two simulated probes wrote one series](testing/two-simulated-probes-wrote-one-series.md)
- [Two tests of views failed on a busy machine](testing/two-tests-met-the-limit-on-an-evaluation.md)
