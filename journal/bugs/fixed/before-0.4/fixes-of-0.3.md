# The fixes of version 0.3

> A line for each fix of that version.

This was its changelog, which had grown to a line for each fix. Later designs have replaced much of what it describes.

This version only fixes bugs, each of which has [an entry in the journal](../..). **The format is now 5**, and [the upgrade](../../../../docs/upgrading.md) is rolling.
Fixes to what a shard makes of its log take effect once the cluster is in that format.
Format 5 changed while this version was being made. This version does not start beside a server of a build from that time, or on its folder. It restores the backups of `79cd8899`, and refuses those of earlier such builds. `server.json` and the status say `released_format` to tell the two apart.

## Answers and limits
- The series of a pushed target, with `honor_labels` or without, are named if it gets a new address and fails there. So are the scrapes that a collector has missed, if it comes back with a backlog and signs off at once.
- Pushed samples that are lost just after a failed scrape are named even if the first zero of its `up` was lost too.
- Under `histogram_count`, `histogram_sum`, `histogram_avg`, `absent` and `timestamp`, the rate and the resets of a gauge histogram are Prometheus's over long windows too.
- An alert that is raised over 15 s late lasts as long as it would have, up to 5 minutes, whichever server notifies. The ledger notes when it was raised.
- So does a shorter one that is over before it is raised. A resolution is no longer dropped if another server begins to notify after an outage of over 15 minutes.
- A rollback of all volumes is named even if the servers have restarted before a collector shows it. A server that hangs no longer holds up late samples.
- While a target is moved, and at a pair's failover, a sample that would pass for a counter's reset only because two senders read it out of order is not saved. Without replicas it is refused, unless the other sender has that scrape. A target that moves from a Prometheus keeps its interval. If one of a pair ends a series that the other still has, the time until the other's next scrape is named.
- An archived block notes its rule and the number of its inputs. An import replaces it only if neither has gone.
- An archived step warns of lost time in its rule's window. If a name's last rule is deleted, the steps that had yet to be archived are withheld.
- Answers warn of the retention for history that an import has left out, also before the cluster has dropped any sample.
- Answers warn of the retention for any time whose gaps have been forgotten, even if its samples are still there.
- A pusher that takes a series over from a collector is awaited by its own interval. A failure whose zeros come late lasts through a hole in its `up`. A host that is down is not complete in a join whose other side has since ended.
- A batch that a collector cuts after a slow scrape, or after its first, is sealed up to that moment, so that a server that hangs does not make it overdue.
- The outage of a target with `track_timestamps_staleness` stays named through a restart of its collector, even one while the cluster is away.
- The outage of a host whose target dates its samples stays named if the host ends with it.
- `--sign-off` writes stale markers, so that the last values are not counted beside those of a successor. They have a new kind of note, and the shard drops them if another sender may have the target. If that signs off too without marking the series, they are named as overdue.
- A missing host's falling gauge no longer sways an alert on `delta`, `deriv` or the like.
- A pushed target that dates its own samples, as cAdvisor does, is judged by whether each series came for each scrape of its `up`. Unless a pair or an agent pushes it, it is hardly ever named while healthy, and its losses are named far more surely. It keeps the watermark behind by about its interval or 30 s, whichever is less, and at most by 50 s. The roster's checkpoint has these counts.
- The last values of a replaced pod that left no stale markers no longer raise or resolve an alert.
- A target that a Prometheus or a pair and a collector have all let go gets the stale markers of the last, or else is named. One that is removed from a collector ends at the first scrape that was not made, and is not named.
- A pushed target that fails and is then removed is not named afterwards, however short its interval.
- A target that moves between a collector and a slower Prometheus is named until its next sample. If its next sender cannot reach it, it is named until that one's next scrape, and as failing if that fails too.
- A target that moves to a slower collector is not hidden by the old scraper's stale markers. A collector that removes a failing target with `honor_labels` keeps watch for five minutes, in case another reports it.
- A failing target stays named when it is moved to another collector. A verdict tells the old one that another finds it failing.
- A collector says whether it has a target with `honor_labels` that it has not reached yet, so that a lost `--dir` ends none of a failing target's series. A failure that a lost `--dir` told of ends when its target recovers.
- After a restart, costly views are shed before they have been computed in full, and so no longer keep servers from being ready.
- An OTLP export that is overtaken no longer makes its sender pass for one that splits them, and a series that comes in bursts does not pass for a slow one.
- A series that is failing by another producer's `up` ends once that target has recovered without it. Shards publish recoveries for that.
- A declared query is no longer refused as `unplanned` on the word of one replica or peer that has rebooted or is behind in the plan.
- A pusher that jitters by up to a quarter of its interval is named for the samples that it loses, and far more rarely for nothing. If it is once very late, it is named until its next sample. Its producer takes 20 bytes more for each series.
- A pushed series that was given up is still held to its interval when it comes back.
- A query that makes labels many times longer than its series' is not kept in summaries. `count_values` stays inside its budget while hosts are missing.
- `avg(a / b)` is withheld when the hosts that have both are missing, however many others have `b`. So is a group that a join by `pod` or the like takes from a total of missing hosts.
- In `x / y`, a host is complete only at the steps where it has both. Nor is it complete during a series' recent pauses, which rosters now send to their mirrors.
- An old step is withheld as it was before its series were forgotten or their producers retired. To tell, a query from either source may read some raw samples, once.
- An OTLP export ends the series that it leaves out even if a limit refuses others. In a flood of new queries, the texts that the plan has are let through.
- Holes and failed scrapes of a pushed series are named in whatever order its lives arrive, also under `honor_labels`, and a late marker that is an ending leaves no gap. A series that is back later than its target stays named for that time.
- Long URLs and headers, the items of a request, and the lists of metadata, producers and label values are inside `--memory`. A search of exemplars ends with its request. Tiny batches no longer stall a shard's writer, and a request has at most 65,536.
- A rule file is refused if its YAML aliases, or its groups' labels, repeat more than 16 MiB, and a template fails if one of its functions returns more than 4 MiB.
- An OTLP point is refused if it has over a million buckets, or over 1 MiB in attributes that are lists or maps.
- Up to eight hosts that are being refused keep a shard from declaring others absent for only 20 s. They are then named, but not paged for.
- While the cluster is too busy for a sender of several hosts, no shard declares anybody absent, so those in its queue do not page.
- A host's receipt has a server's signature and certificate, about 750 bytes in all. Hosts can no longer make one up, and one host's is enough to have a loss named.
- A start with a wrong flag, while `server.json` is damaged or missing, no longer has the right flag refused afterwards.
- A producer stays complete at old steps once its series are forgotten, within 4 MiB a shard, and a replaced one until it lacks something. A marker just before a first `up` of 0 is a failure.
- Time that a restore or a recovery lost in format 4 stays named after a restart, and on servers without the shard. Each keeps it in `store/lost.json`.
- A server that has caught up no longer gives up its disk on the word of a peer that returns on an old one.
- A loss just after a series has come back is named, and so is all of a failure or a hole in history that comes in several batches. Short outages of a shard no longer keep a series from ending.
- An outage stays named if its series was given up while its next sample was on the way.
- A loss just after a first scrape is named also under `honor_labels`.
- `vouch import` waits for the cluster to be in format 5. A lost scrape is named also in history that is quick and jitters.
- A server that was suspended for over 10 s waits for the other owners, as after a reboot, since it may have been rolled back with its memory.
- Two sides that have each recovered without the other refuse queries and samples once they meet. A store is no longer set aside for a log that may be older than it.
- A server starts on a disk that has no free block. It keeps a file of 2 MiB for that.
- The scrapes that are missed of a target that dates its samples ahead are named at the times that those samples would have.
- A lost sample is named beside one that is late, and a refused target stays named when it fails. A series with an interval of hours, or an uneven one of minutes, is no longer absent between its pushes.
- Less is named or withheld without cause: a slow export's new series, a first gap that late samples fill, a marker that begins a series, refused series that have ended or are of another job, and groups whose hosts each have an exporter that is down.
- A server whose clocks all stood still in a pause gives no answer by its old leases, nor for the time at which it stopped. Each query now waits for a round trip to one other server, which needs no disk.
- Answers warn of the time in which a server has rebooted while another lost its disk. They name time as lost when a collector shows that volumes were rolled back or all founders emptied. For that it echoes a header, `Vouch-Receipt`, which it keeps in `--dir`, and the log has two new kinds of record.
- Two disks that are lost just as a replica has moved, or as a log is founded, take `vouch recover`. The log could go on without what they had acknowledged.
- A reboot in mid-move and one lost disk no longer take `vouch recover`. A recovery whose survivor restarts before it has heard of it is repeated by itself. If the survivor's machine has rebooted, that waits for all the log's owners.
- A series that a late OTLP export leaves out is no longer named as if an export had been lost.
- A query that meets a failed read is always refused as `unavailable`.
- The caches of long windows have a share of `--memory`. Summaries that an older version saved are computed again.
- A panic fails only its query, is counted in `vouch_query_panics_total`, and has a learned query dropped. Label names that are not UTF-8, and steps before 1678 or after 2261, are refused.
- An instant query is never moved back to the step of a coarse panel, and a past time that is complete is evaluated as asked.
- Remote read, `series` and label look-ups have every acknowledged sample. Each waits for a round trip through the log.
- Summaries and cached panels follow an import of series that have long ended.
- A view that is too slow to match is closed, and the limit of 300 wildcards is for a whole planned query. A collector spends about half a second a batch on partials.
- A pusher's lost samples are named also just after a late sample, and just after its first scrape. A changed interval, or a sender's stall of a second, leaves no gap, and a slow job's new series is not overdue by a quick one's interval.
- A failed scrape is named though its series follow one replica of a pair and its `up` the other, and though its series came back before its first `up` arrived.
- Answers wait for a slow scrape, and for [targets that date their own samples](../../../../docs/collectors.md#scraping), which are no longer named while healthy.
- A pushed stale marker is [a failure until its scrape's `up` shows otherwise](../../../../internal/roster/README.md#failed-scrapes), whatever their labels, order or age. A gateway tells a producer of a failure that another's `up` shows.
- A push from a host's token is marked as such, and its failures are matched with no other producer's markers.
- A pusher's long gaps are named at once, and taken back if they prove to be its interval, which takes ten. A series takes 8 bytes more in the roster.
- Every answer that reads time which a restore or a recovery may have lost has a warning, and alerting rules take that time as unknown.
- More is [withheld](../../../../docs/absence.md#what-is-withheld): steps before a group's later hosts began, outages whose series are forgotten or whose absences are merged, and groups whose label comes from a join. One side of a join on one host no longer blanks a query.
- A reader's look at the past cannot close a declared view. `explain` no longer promises summaries for `histogram_count(sum(h))` or a subquery finer than a second.
- `histogram_count(sum(rate(g[1m])))` of a gauge histogram is as in Prometheus. It is evaluated whole, as is `resets` under `absent`, `timestamp` or such a function. Collectors drop empty buckets, as shards do.
- A deletion ends an earlier cut only for queries that may read what it deleted.
- `count_values` withholds the count of a value whose hosts are missing. To tell, it reads those hosts' raw samples, or with `source=summary` is refused.
- Following a join or a relabelling for its coverage counts against the request's budget.
- A host feeds a group of a join only while the series that it is joined to is there. `explain` knows of views that other servers have given up, and `metadata` takes `limit_per_metric=-1`.
- A cut fixes `vouch_producer_up`, `_absent` and `_incomplete`. A host's partials weigh no more than its series, and a histogram's -0 is the same from both sources.
- A dark group is withheld also on the left of an `or on` or `or ignoring` that leaves it all its labels, or that matches other hosts' series.
- A duplicate on the "one" side of a join is an error from either source. The page's stacked graph and heatmap leave out steps at which a group is withheld.
- A query with more than eight operands, which withhold over 131,072 groups in all, is refused as `incomplete`.
- `topk by (instance)` keeps its order, and a sum of histograms in several schemas is rounded once.
- `vouch verify`, the canary and the page demand equal values where the error is `none`. A late sender no longer makes them report a difference.
- The plan's routes show every acknowledged change, or refuse. Multipart forms, `metadata?limit=-1` and Prometheus's least and greatest times are taken.

## Getting samples in
- A collector's target whose labels change is no longer counted twice for an interval. If it is failing, it stays named.
- Remote read gives a native histogram's stale markers as histograms, so that Prometheus does not skip them.
- A target ends only when discovery has surely dropped it: not while a source that a reload has changed, or one slow Consul service or Kubernetes namespace, has yet to answer.
- A reply that has been overtaken does not replace a collector's newer receipts.
- A gateway keeps the turns that it has added for backlogs while they are in use, so a large or distant fleet catches up sooner.
- A server that has just woken from a suspension no longer sets collectors' time back, which made them drop their spools.
- A collector gives up its own time only on the word of most servers, or after 5 s of half of them or of one that most agree with, and sends nothing until it has been told the time. Replies have the header `Vouch-Teller` for that. So a collector, gateway or import whose clock is over a second off starts 5 s later if it reaches no more than half of the servers, and not at all while under half are up.
- A collector that is told to stop tries its servers at once, and does not wait out a retry.
- A sample that is held for a pair's failover is no longer dropped when nothing follows it, and neither is a stale marker that comes with its series' last sample.
- Failures and holes in an import or a backlog stay named though their series has ended and come back before them. An import looks each ended series up once more.
- Of a pair of Prometheus servers, either replica fills every hole of the other, an import of one is counted once, and a deletion takes the standby's held samples too.
- A shard's state no longer depends on what one replica's retention has dropped. A replay of samples over 90 minutes old counts as a revision. Looking for replays reads only around them.
- An import reads all of a head, late samples included, and blocks with tombstones. It fails on a block that it cannot read, and begins again where its bookmark would leave samples out.
- OTLP: a bad point is refused by name, and costs no other. One without a value is no longer saved as 0. Text after a JSON export gets a 400.
- `vouch check` reports matchers such as `le="1"`, which a collector saves as `le="1.0"`.
- A collector keeps its targets' series in `--dir` and writes the stale markers itself, so failed scrapes, reloads, restarts and moved targets are neither clean dips nor dead hosts. Batches have version 5.
- A target that discovery drops while its collector is down ends. A reload that moves a target's turn leaves no gap. A series whose timestamps go back is failing.
- A scrape that is missed just after such a reload is named, from when it was due.
- A shard writes the stale marker of a scraped series that its collector has forgotten, or whose marker a restore has lost. It waits for a whole scrape of the target, and takes none from a collector that has run beside the series' own or was there before it.
- If the first scrape that lacked such a series may have been saved only in part, the time until its marker is a gap. A spooled batch says if it was divided, has lost series to re-dating, or has lost its notes to an older format.
- A series also gets that marker if its last sample comes in a request that was held up until its collector's next run had begun.
- A failing series whose `up` is another producer's stays named while its collector restarts, though that has lost its last stale marker or has forgotten the failure.
- A collector [keeps to one cluster](../../../../docs/collectors.md#finding-the-servers), which it names in the header `Vouch-Cluster` and keeps in `--dir`. It sends nothing while its `--servers` are of several and it has met none before.
- The failure of a pushed target whose series have another `instance` than its `up` is named also if the two go through different gateways. Mirrors are told when such targets began to fail.
- A pair whose replicas are nearly half an interval apart no longer has its first scrape after a long hole counted twice.
- A pair's backlog is no longer counted twice for ten scrapes after its interval is raised.
- A collector that starts with a wrong clock while the cluster is away corrects the times in its spool, which it used to drop. If it is restarted first, those scrapes are no longer saved at the wrong times, nor after a reboot if its clock was seen to be wrong.
- A collector whose clock may be far off waits for a quick reply before it takes the cluster's time, so that a slow one does not misdate its spool.
- A target also ends if an HTTP, DNS or Consul source has lost it, as its last, while its collector was down.
- The lost half of the first OTLP export that its sender splits is named once the next ones show that it does.
- A damaged `producer-label` file no longer costs a collector its spool. The default label outlasts a flipped bit in both of its files.
- A pushed stale marker is dropped while a collector is scraping its series.
- A collector leaves the replica label out of `external_labels`, keeps its spool while its token is refused, and keeps an earlier run's when its clock proves wrong.
- An import states each series' interval, and sends every stale marker with its `up`. What has only been imported pages nobody.
- The guide to moving retires the producer `""`, and has a pair's alerts drop `__replica__`. If you followed it with a pair, add that too.
- A collector on another kind of processor than its server sends no partials. Histograms whose sum depends on their order are added in the order of their labels.

## Alerts and rules
- `vouch rules apply` loads all its files in one edit, or none, by `POST /api/v1/rules/files`. One by one, they could raise and resolve alerts falsely, and archive wrong values. Several files need a server of this version.
- Going back to earlier rule files by a rolling restart takes effect though some servers have no `--rules`, as those that joined do not.
- `vouch rules apply` knows files that share a base name by their last folders, so that those of another checkout replace them and are not loaded beside them. Where it cannot tell, it refuses.
- `vouch rules delete` fails if no file has that name.
- The rules of a server that is ready but cannot evaluate them, as when its reads hang, still page. Another server stands in after 30 s, if it has time to spare. Servers that read its raw samples turn to another replica.
- An Alertmanager that has been out of reach no longer gets old posts after new ones, which resolved and raised alerts falsely. After a post has hung, Vouch sends empty ones until one is answered.
- An archive takes in an import though all servers crashed just after it. The roster's checkpoint and its feed to mirrors have a note for that.
- An alert that fired more than once while rules stood still is shown for as long as its longest episode, so that a short last one no longer loses the page.
- An edit of a recording rule ends the corrections only of the alerts that read it.
- Lookups by a pattern find recorded series, and a selector with no name warns that it lacks them. `@ end()`, `step()` and the like in a recording rule mean its own step; one with `start()` or `end()` inside a subquery answers only instant queries.
- Lookups by a pattern find `ALERTS`, and a query by one warns that it lacks them.
- A rule on the load per live host no longer fires, or stays firing, because a target's scrapes fail. A share such as `sum(ok) / count(up) < 0.97` is held back then too. `sum(gauge) > k * sum(up)` is such a rule.
- Nor does a missing host sway one whose gauge is smoothed by `avg_over_time` over at most 5 minutes.
- Rules that count `up`, ask for its `timestamp` or have it after `unless` see a dead host vanish, as their queries do. So does `count_over_time(up[1m]) < 6 and up == 1`.
- `up == 0` pages for a dead host also as one side of an `or`, even in `count(up == 0 or ok == 0) > 0`, and when it is joined to an info series.
- A rule on the share of a depot, a host or the one tenant of each host, or on a total over a count of groups, no longer fires because producers are missing. A ratio of recorded names pages while they are, as it does written out.
- An alert is not resolved while another rule fires one with the same labels, as when a rule is moved to another file.
- A change waits a few round trips for its client's close, so that one which the network has held up is not made after it was given up.
- Rules that read only `up` do not wait behind all others that need raw samples.
- A server that has inherited `--retention-bytes` keeps the founders' last limit once they are gone.
- A 400 that is not Alertmanager's own, and a redirect that drops the alerts, count as failed deliveries, so the next server notifies.
- A restore or a recovery no longer sends an old resolution for an alert that has fired again since.
- A restore no longer pages for targets that only an import has sent, or takes the time that it has lost for an outage of every server.
- A restore or a recovery pages `VouchRulesUnknown` only for an alert that is still held back 2 minutes after the time that was lost.
- An alert that a few missing hosts could explain is confirmed from summaries and those hosts' samples, so also in a large fleet and while the exact path is busy. So is one whose raw samples are quickly read, from those.
- Time that one shard has lost no longer holds back the alerts of hosts in other shards.
- If a server cannot reach Alertmanager, the next one notifies too, and `vouch status` says so. A server that starts without a majority raises `VouchRulesUnknown`.
- A restart no longer takes the cluster back to older rule files, unless all servers have them. A rule fails if its alerts take over 64 MiB.
- Once a change of the rules is acknowledged, no server answers by the old ones. It needs a majority of the servers, and takes 1.75 s while one is down. A server that reaches neither half of the servers nor the alerts' log refuses queries.
- That holds too if the members change while half of the servers are cut off. An edit then needs a majority of the former members as well.
- In rules, the zeros of `up` come at the target's interval, stay in a gap, spare the cluster's own outages, and do not hide from `absent`. A pushed target that may be new or removed [pages later](../../../../docs/alerts-missing-data.md#dead-hosts-and-up).
- A selector on `ALERTS` or another of Vouch's own names leaves out, with a warning, what was sent under it, but for alerts of which Vouch has no rule. `__sent__=""` selects that, and the watermark of `ALERTS` waits for the rules. The set `vouch-rules` cannot be changed.
- A host that floods a rule with series or labels no longer fails it for the others, and alerts that keep firing are bounded. An alert does not resolve as more of its hosts go dark. `by (__name__)` is withheld name by name.
- A recorded name [has what was sent under it too](../../../../docs/recording-rules.md), and a regular expression on names sees recorded ones. An answer warns where it does not. Namesakes keep their own intervals, and cannot shorten each other's archive.
- A sent series that may be a copy of a recording rule's result is left out with a warning, and an alerting rule is unknown where counting it would change the outcome. Functions of a range over a pattern of names see recorded series.
- [A few missing hosts](../../../../docs/alerts-missing-data.md#the-policy) neither raise nor resolve an alert that they could account for. Such a change is confirmed from raw samples. An estimate from the hosts that are left pages after 45 s.
- An alert that began and ended while rules caught up is sent. An alert keeps its labels while their templates fail.
- An archive takes in an import also across a restart, and keeps each rule of a name to its own interval. Intervals whose common step is under a second are refused there. The alerts' ledger and the archives' blocks have new fields in format 5.
- A rule on presence no longer fires for samples that `--retention-bytes` has dropped.
- `--retention-bytes` drops files in the order of their newest samples, and not in that in which they were written.
- A template's loops end after 200 rounds, its share of a million, and three passes through the largest result of its queries. A snapshot of the alerts that 0.2 wrote is loaded whatever its size. A server that is cut off recognizes plain notifications as the others'.
- Until a server has finished joining, each of its queries waits for the alerts' log.
- An archive gets past a step at which its rule fails, and takes in history that is imported later.
- If you copied `examples/alertmanager.yml`, add `severity = ticket` to its last inhibition.
- A dead host is [replaced](../../../../docs/alerts-missing-data.md#dead-hosts-and-up) only by a newcomer with the same jobs and labels, which has outlived it. A deploy may change `image_tag`, `helm_sh_chart` or a pod's zone.
- Alerting rules [wait just after a gap](../../../../docs/alerts-missing-data.md#how-a-series-is-carried-on), and no longer for a short one that is long over. They heed a failing recording rule and `--retention-bytes`, and take no total of differences for a bound.

## Running a cluster
- Backups and refills come from the replica that has dropped the fewest samples, if it is running.
- A replica takes a checkpoint at once if a damaged peer needs a newer one.
- `vouch import` takes a block's times from its index, and not from its `meta.json`. It fails if it cannot tell where a damaged block ends and the head begins.
- A deletion, or a change of plans, rules, producers or servers, is no longer made after its client has hung up. One that has waited for a paused node for over 3 s gets a 503, and so does a deletion that a shard cannot begin within 6 s.
- That holds for a server's `/-/reload` too, and for a client that closes only its TLS.
- A collector's receipt shows a loss also if servers of other shards come back first, or a server that had joined gave it. `Vouch-Receipt` may have two values.
- `vouch status` warns for a week, in `lost_edits`, when changes of rules or of declared queries may have been lost with a disk. It names a missing server that a replica is leaving, if the log waits for it.
- When a shard loses its majority, a collector's batches for the other shards wait at most once, for about 5 s.
- Two sides of a partition that have each recovered refuse when they meet, also if they have taken samples only in the shards whose majority they kept.
- They also refuse if they have removed each other's servers. A server asks the removed ones that a recovery did without where they stand, once a second, on the log's port. The record of a recovery keeps their addresses.
- `vouch recover` says so if a server that it waits for is running in another recovery.
- Once no founder is left, a shorter `--retention` or a lower `--retention-bytes` on one server no longer counts for the others.
- One bad disk no longer takes `vouch recover` if a sound server has just restarted. The log's files have one more field for that, which 0.2 ignores.
- A server with no replica yet cannot leave while a drain has nowhere else to go. Join another first.
- The Helm chart refuses an upgrade that leaves out the value `rules` while there are some. `rules: {}` removes them.
- `vouch_query_prefetches_total` counts the steps that were fetched ahead of their clients.
- A server is admitted by `--join` only if it can start, and takes the founders' flags again at each start. A founder's new address reaches the servers that join, and `--members` may stand beside `--join`. `vouch up` resumes after a drain.
- `server.json` and `joined.json` have checksums, which 0.2 ignores. A server of a cluster starts though they, or the mark of its store's history, are damaged or lost.
- `vouch certs --renew` adds the addresses that it is given, and a new address without it is an error. `VouchCredentialsExpiring` covers the tokens of hosts and clients. `vouch rules apply` names the rules that it replaces, and needs `--replace` if most of a file's would go.
- The archive and the Debian package have `vouch-host`. The Helm chart always watches its rule files, so the first are loaded and the last are removed.
- A failed read of samples or of a checkpoint is never taken for lost data. Nothing in a shard's folder `damaged` is deleted any more.
- A failed read of the log is never taken for damage either. A server that cannot read its log at a start waits, unless all its peers are ready.
- `vouch recover` and `--force-join` go on from the best checkpoint where the logs end before it or begin after it, show and name damaged entries that they give up, also free a log that is stuck on damage, and are safe to run on several servers at once.
  The log's reports and its record of recoveries have new fields, and a recovery that needs them is refused while a server of 0.2 is running.
- Dead machines can be replaced after `vouch recover --without`, and a removal outlasts a reboot of the new server. A recovery no longer needs the backup that the cluster was restored from.
- A server that answers at a peer's address under another name, or for another cluster, counts as unreachable.
- Once all founders are removed, the cluster keeps calling their addresses, so that they cannot found another on empty folders.
- A file that has lost samples is cleaned of deleted ones too, and deleting the lost time ends its refusals. A recovery that blanks a collector's batch keeps the samples of its later ones.
- A server that loses its disk while a shard moves off it is not ready until that shard has three replicas again.
- A server whose machine was suspended gives up its leases, and asks for the time before it judges a query or a sample. A step ahead of its wall clock delays its queries for up to 1.5 s.
- [The retention](../../../../docs/storage.md#retention) is shortened only once every founder has been given the flag. A restart without it, a restore and a server that joined all keep the cluster's.
- A jump of most [clocks](../../../../docs/clocks.md) must last the longer the further it is before it is followed, also after a reboot, and makes no sample or archived step old enough to be deleted.
- A jump of the servers' clocks is not followed while half of the collectors are over a minute behind it, so the cluster goes on as soon as it is taken back. Collectors send the header `Vouch-Witness`.
- Files of archives that a recovery has left unlisted are kept in `archives/unlisted`.
- On a full disk, the retention deletes files without waiting for a checkpoint. `backup.json` has a checksum.
- A deletion reaches summaries that have outlived their samples. Lost samples no longer keep a shard from moving.

