# The limits of 0.2 that took back a promise

> The limits of 0.2 that took back a promise, and what became of each.

The documents of 0.2 listed limits that contradicted the interface, or the rule that faults may cost time and never a right answer. Listing one does not keep the promise, so each was taken for a bug.
This is what became of them. All that is *open* is among [the known issues](../../README.md#known-issues).

| the limit | outcome |
| --- | --- |
| Any deletion ends every cut. | [Fixed](../bugs/fixed/storage/any-deletion-ends-every-cut.md). |
| A cut that no running server has seen is refused. | [Open](../limits/restarts-end-cuts.md), after one attempt. |
| An old cut is answered under the newest plan. | No plan changes an answer at a cut, and a test shows it. The certificate has the plan that was used. |
| An instant query just after an ack is answered at the watermark. | The interface says so. |
| A pusher that falls a little behind is not named, and long gaps become its interval. | [Partly fixed](../bugs/fixed/completeness/a-loss-beside-a-late-sample-was-clean.md). [What is left](../limits/losses-that-look-healthy.md) has a healthy twin, but for one case. |
| A failing target whose `up` is another producer's is not named. | [Fixed](../bugs/fixed/completeness/pushgateway-failure-through-two-gateways.md), but [not until that `up` has come](../limits/pushgateway-failure-before-its-up.md). |
| The lost half of a first OTLP export is not named. | It is, [after up to two more exports](../limits/the-lost-half-of-a-first-split-export.md). |
| A slow series is absent between its pushes. | [Fixed](../bugs/fixed/completeness/slow-series-were-absent-between-pushes.md), for intervals of up to a day. |
| A host that dies in a storm is not named until it ends. | [Fixed](../bugs/fixed/ingest/one-sender-pauses-absence.md) for a few senders, and [later](../limits/many-senders-pause-absence.md) for many. |
| Forgotten series count against no group. | [Fixed](../bugs/fixed/completeness/old-outages-shown-as-zero.md), but for [a join's partners](../bugs/fixed/completeness/a-forgotten-partner-withholds-nothing.md). Refused series count beyond 1,024 too. |
| A series with one sample withholds nothing. | [No fix is possible](../limits/one-sample-withholds-nothing.md). It is named. |
| Rules ignore the warning of `--retention-bytes`. | [Fixed](../bugs/fixed/recording-rules/rules-ignore-what-no-producer-lacks.md), and [for `absent`](../bugs/fixed/alerts/dropped-samples-paged-as-absent.md). |
| Beyond the retention the two sources differ. | [Open](../bugs/fixed/storage/summaries-outlive-the-retention.md), after two attempts. |
| An alert that began and ended in an outage is not sent. | [Fixed](../bugs/fixed/alerts/alert-within-a-catch-up.md) if it is recent, and [open](../bugs/fixed/alerts/an-alert-long-over-is-not-sent.md) if not. |
| A server that is cut off pages that rules are unknown. | [No fix is possible](../bugs/fixed/alerts/a-cut-off-server-pages-for-the-others.md) while no alert fires. |
| A few silent hosts, or the end of a gap, raise a rule on a drop. | [Fixed](../bugs/fixed/alerts/one-hosts-gap-sways-a-minimum.md), but [not under overload](../bugs/fixed/alerts/alerts-that-cannot-be-confirmed.md). |
| A host that lies distorts its groups. | It weighs no more than its series. Its values [are still believed](../bugs/fixed/completeness/a-host-can-lie-about-its-own-values.md). |
| A machine that is rolled back with its memory is not noticed. | [Fixed](../bugs/fixed/replication/a-machine-rolled-back-with-its-memory.md), unless its wall clock is rolled back too. |
| Founders that are all emptied start without a word. | [Fixed](../bugs/fixed/storage/disks-that-fail-together-said-nothing.md) if a collector is left. Otherwise [no fix is possible](../limits/a-rollback-that-nobody-remembers.md). |
| After a reboot, two servers wait for the third. | [No protocol can tell](../decisions/replication/old-snapshots.md) a reboot from a snapshot, and the wait costs only time. |
| Damage at a change of term stalls the log. | [Fixed](../bugs/fixed/storage/log-stuck-on-damage.md). |
| The whole fleet does not recover from an outage. | Open. It [did not show on one machine](../decisions/ingest/recovery.md#looking-for-the-whole-fleets-collapse). |
| An answer names too much, for unknown causes. | [Those causes are fixed](../bugs/fixed/testing/seeds-that-name-too-much.md). |
| A flood resets connections, and slows other queries. | [Both](../bugs/fixed/access/a-new-connection-is-closed-in-a-flood.md) causes that we found [are fixed](../bugs/fixed/queries/copying-a-large-result-stalled-the-others.md). [guarantees.md](../../docs/guarantees.md) has the runs. |
| A new expression is refused in a flood. | [Open](../bugs/open/a-new-text-is-refused-in-a-flood.md). |
| A write token that makes up thousands of hosts is not held back. | It may write for any host, so it sends just what a fleet that grows does. |
| A full server passes `--memory` under churn. | [Fixed](../bugs/fixed/completeness/full-server-keeps-growing.md). [Two things](../../docs/storage.md#memory) are still outside the bound. |
| A collector that starts with a wrong clock drops its spool. | [Fixed](../bugs/fixed/clocks/a-wrong-clock-at-the-start-cost-the-spool.md). Two rarer cases are open. |
| A pair's old samples get a 2xx and are dropped. | [Fixed](../bugs/fixed/ingest/pair-drops-scrapes.md), but [not at a change of interval](../limits/pair-at-a-change-of-interval.md). |
| A recording rule hides what is sent under its name. | [Fixed](../bugs/fixed/alerts/copies-of-recorded-series-count-twice.md). What may be a copy is left out with a warning, and can be selected. |
| A push that is sent again undoes a deletion. | [No fix is possible](../limits/a-resent-push-undoes-a-deletion.md). |
| Some reads have no certificate or cut. | [Fixed](../bugs/fixed/alerts/a-cut-did-not-fix-the-producers-series.md) for `vouch_producer_*`, and [open](../bugs/fixed/queries/some-reads-are-outside-cuts.md) for the rest. |
| The upgrade from 0.1 is not rolling. | That is in the released versions. The one from 0.2 is rolling. |
