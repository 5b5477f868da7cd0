# Decisions

<!-- Do not edit this list, but run: go test ./docs -rewrite -->

## access

- [Access: one authority, signed tokens, and certificates for members only](access/access.md): Current. One authority, signed tokens, and certificates for members.
- [Strangers, web pages and private folders](access/ports.md): Current. Strangers' connections, web pages, and private folders.
- [Teams are selectors, and not tenants](access/teams.md): Current. Sharing a cluster by rewriting queries, and routes that refuse teams unless they know of them.
- [`X-Scope-OrgID` names a team](access/tenant-header.md): Current. The header of Mimir's clients is honoured or refused, on every port.

## alerts

- [Alerts: decisions in a log](alerts/alerts.md): Current. Alerts as decisions in a log.
- [Loading and editing rules](alerts/loading-rules.md): Current. An edit writes and parses only what it changes, and what still follows all the rules.
- [A rule with offsets is asked earlier](alerts/offsets.md): Current. A step waits only for the times that its selectors read.
- [The outbox: every episode reaches Alertmanager](alerts/outbox.md): Current. Every episode of an alert reaches Alertmanager.
- [Paging on part of a group](alerts/partial-pages.md): Replaced in part by two-readings. Paging on part of a group, and knowing a deploy from an outage.
- [Rules get a share of memory, by an estimate](alerts/room-for-rules.md): Current. An edit whose rules would not fit `--memory` is refused before it is written. One account has since added compiled patterns.
- [Rules in batches](alerts/rules-in-batches.md): Current. What a rule's step costs, in calm and with a region dark. Less is read now.
- [What a rule leaves out while hosts are missing](alerts/rules-under-absence.md): Current. A step reads missing hosts only where they can change its result, and earlier steps only where a whole group has reached them.
- [Deciding alerts by two readings](alerts/two-readings.md): Current. Deciding alerts by values, with the missing hosts gone and carried on.

## clocks

- [One time for the cluster](clocks/clocks.md): Current. One time for the cluster, which a wrong wall clock cannot move.

## completeness

- [The completeness rule](completeness/completeness.md): Current. Up to when an answer is complete, when some producer is always late.
- [Counting absentees while a backlog drains](completeness/coverage-in-a-drain.md): Current. Counting absentees when every one of them changes between two refreshes.
- [Series that their target dates](completeness/dated-series.md): Current. How a pushed cAdvisor is judged, whose timestamps keep no interval.
- [A series ends only on proof](completeness/ending-on-proof.md): Current. What a stale marker means, and when a silent series has ended.
- [One pass over a host for all its absences](completeness/footprints.md): Current. What it costs to find the groups that lack hosts, with thousands of shapes of query and a dark quarter of the fleet.
- [A guess may name, but never end, hide or merge](completeness/guesses-only-name.md): Current. What the roster and the ruler may do on evidence that two histories would both leave.
- [When a series was there](completeness/lifetimes.md): Current. When a series was there, once the roster has forgotten it, and what is withheld if too many are.
- [Which producers a selector matches](completeness/matching-producers.md): Current. Bloom filters of every label pair, laid crosswise, in place of postings of common labels.
- [Several sources in one producer, and silences that are no loss](completeness/members.md): Current. Several sources in one producer, and silences that are no loss.
- [What is missing is neither empty nor zero](completeness/neither-empty-nor-zero.md): Current. Groups whose producers are all down, `topk(1, …)` and empty answers, and hosts that went after the time asked for.
- [The cluster's own trouble is no host's fault](completeness/own-trouble.md): Current. Why no host pages for the cluster's outage, refusal or lost shard.
- [What a read of the roster waits for](completeness/reading-the-roster.md): Current. Reads behind the newest position, and what a scope keeps while absences change.
- [Readings that cost what has changed](completeness/readings.md): Current. Why a query costs no more when thousands of its producers are absent.
- [How long a refused sample is missing](completeness/refused-samples.md): Current. How long a refused sample is missing, samples out of turn, and what naming a producer costs its acks.
- [A merged absence keeps the times between its parts](completeness/respites.md): Current. Why one failed scrape a day no longer withholds most of a year.
- [A slow drain is no usual delay](completeness/slow-drains.md): Current. An absent sender that is far behind, and makes up ground, learns no delay.
- [Sources that nothing tells apart](completeness/sources.md): Current. Hosts that all scrape `localhost`, senders without a replica label, and OTLP scopes.
- [Nothing missing goes unnamed](completeness/streams.md): Current. Why each series is judged on its own, and how whatever is missing stays named.
- [Waiting for a pod's stale markers](completeness/waiting-for-markers.md): Current. What clean answers cost in age, while pods come and go.

## ingest

- [A new fleet's first calls](ingest/a-new-fleets-first-calls.md): Current. A new collector asks one of many seeds which cluster it is of, and not all.
- [What a server spends on a sample and on a series](ingest/applying.md): Current. What a server spends on a sample and on a series, in calm, behind and under churn.
- [Bad input: a limit on inflated bytes is not a limit on memory](ingest/bad-input.md): Current. The worst input that fits each limit.
- [The format of a batch](ingest/batch-format.md): Current. What a producer sends, with its labels only once.
- [One beat for a server's shards](ingest/beat.md): Replaced in part by quick-acks. A server's shards append to the log together.
- [Discovery, reloading, and why a target is down](ingest/collecting.md): Current. Service discovery within the collector's budget, reloading, and why a target is down.
- [Seals, epochs and the spool](ingest/collector-streams.md): Current. Seals, epochs and the spool.
- [Exemplars](ingest/exemplars.md): Current. Through the log, into a queue that is bounded by bytes.
- [A write storm must cost only those who make it](ingest/fairness.md): Replaced in part by recovery. Making a write storm cost only those who make it.
- [A full server refuses whoever has grown, and not everybody](ingest/full-servers.md): Current. Whose new series a full server refuses, and how a deletion frees room.
- [A gateway that keeps nothing](ingest/gateway.md): Replaced in part by two-libraries. Taking pushes while keeping nothing.
- [Importing from a bucket](ingest/import-from-a-bucket.md): Current. `vouch import s3://…` downloads one site's blocks at a time, merges replicas that are copies, and refuses those that are not.
- [Importing a Prometheus's history](ingest/import.md): Current. A Prometheus's history as marked pushes, and dashboards without their variables.
- [Keeping connections when acks are slow](ingest/keeping-connections.md): Current. A request that has lost a race lingers until its reply, where we had meant to use HTTP/2.
- [Scrapes that come in pieces](ingest/pieces.md): Current. Admitting scrapes that a Prometheus has split, in work, memory and cache misses.
- [Quick acks for senders that wait](ingest/quick-acks.md): Current. The pushes of a Prometheus's queues leave all gateways on one beat of 12 ms, and do not wait for a server's group commit. The aim of a 12 ms ack is missed.
- [The defaults of real senders and files](ingest/real-senders.md): Current. Right numbers under the defaults of Prometheus, its Operator, OpenTelemetry and Grafana.
- [Coming back from an outage](ingest/recovery.md): Current. Draining a whole fleet's backlog after an outage.
- [Gateways share their senders](ingest/sharing-senders.md): Current. A gateway ends a push's connection now and then, so that the load evens out and every gateway knows every queue's series.
- [Keeping 40,000 collectors out of step](ingest/stampedes.md): Current. Keeping 40,000 collectors out of step.
- [Lists of series that are nearly known](ingest/sublists.md): Current. Sending no labels for a piece that a request has cut.
- [From a gateway's request to its acks](ingest/submitting.md): Current. Acks that waited for a tick, the garbage of lining batches up, and how fast a backlog drains.
- [A gateway offers a stranger's lists by their digests](ingest/taking-over-senders.md): Current. A gateway that restarts or takes over senders sends no labels that the shards already have.
- [Snappy and the gateway's connections go back to libraries](ingest/two-libraries.md): Current. What our own decoder and our own HTTP pool saved, and why we gave that up. The pool has since come back.
- [Taking the files and senders that people already have](ingest/what-people-have.md): Current. OTLP over gRPC, rule objects and their sync, and Alertmanagers by discovery.

## operating

- [Announcing trouble](operating/announcing-trouble.md): Current. Each server judges its own memory, disk and cores and its teams' use, and the status, the page, the metrics and built-in alerts show that one judgement.
- [What somebody sees who is paged for a dark zone](operating/at-night.md): Current. What refusals, the status and a page's links tell somebody who is paged.
- [Proving a move: `vouch compare`](operating/comparing.md): Current. Both sides get the same query at the same steps. Episodes are replayed, and a point that differs by the luck of timing is asked again.
- [A way out: streamed remote read, and an export that is its client](operating/export.md): Current. Remote read streams in pages that matchers bound, and `vouch export` writes its chunks into Prometheus's blocks.
- [Format 6: one set of rules, entered by one restart](operating/format-6.md): Current. One set of rules, entered by one restart.
- [Format 7](operating/format-7.md): Current. Why 0.5 takes one restart of all servers.
- [A path from Mimir and Thanos](operating/from-mimir.md): Current. Their paths, rule files and ruler API, reading a rule file back, and retiring by a selector.
- [A killed server's tail is applied by its own rules](operating/frozen-rules.md): Current. Why `roster/format7` keeps the old merging of senders, and when it goes.
- [A guide that a test follows](operating/moving-over.md): Current. The order of the guide's steps, and a test that follows them.
- [Upgrades that roll, and roll back until they are finalized](operating/rolling-upgrades.md): Current. Two releases serve together from format 8 on.
- [Unit tests of rules](operating/rule-tests.md): Current. `vouch rules test` plays promtool's files through a real shard, engine and ruler, on a simulated clock.
- [Rules in the shadow](operating/shadow.md): Current. A file in the shadow is decided like any other, and its alerts enter the outbox only at their first step after it has left.
- [Upgrading a fleet one process at a time](operating/upgrades.md): Replaced by format-6. One format for the cluster, so that two builds can run side by side.
- [Saying what a metric costs and feeds, and dropping it](operating/usage.md): Current. What a metric costs and feeds, where a drop acts, and the log of queries.
- [The web page](operating/web.md): Current. The web page.

## pairs

- [What a fleet of pairs costs](pairs/a-fleet-of-pairs.md): Current. Why one sender a turn collapsed with thousands of hosts behind real queues, and what was taken out.
- [A backlog beside the owner's failure](pairs/backlogs-beside-failures.md): Current. Why the recorder found healthy pairs named and scrapes hidden, which four rules ended most of that, and what must stay hidden.
- [What one sender a turn costs at admission](pairs/cost-of-turns.md): Current. Two passes that each piece of a pair's backlog paid for, and what is dearer than under the old rule.
- [Dated series and imports, under one sender a turn](pairs/dated-series-in-turns.md): Current. Why a lane speaks for a kubelet's series from before its term, and why a troubled seam after an import is named.
- [Where turns end: read what is published, and name what differs](pairs/endings-of-turns.md): Current. Why clean answers of one sender a turn lacked a series, or had a stale one or one too many, and what ended that.
- [A lane for each sender](pairs/lanes.md): Current. Why each sender has a state of its own, how those add up, and what a piece of a scrape costs.
- [Checking that answers are one sender's view](pairs/one-view.md): Replaced by turns. Checking what answers show against each sender's view, in place of more rules for publishing.
- [Publishing one series out of several senders](pairs/publishing.md): Replaced in part by turns. One series out of several senders, with no faked reset, and each sender readable alone.
- [Counting a pair of Prometheus servers once](pairs/replicas.md): Replaced by publishing. Counting a pair of Prometheus servers once.
- [What a backlog may fill: a ledger of clean times](pairs/seal-of-turns.md): Current. Why each target records which times a clean answer has covered, what that costs, and which holes stay.
- [One sender a turn](pairs/turns.md): Current. Why each scrape of a target is shown from one sender, what the first build got wrong, and what it took to mend that.

## queries

- [A gateway's reads go by our pool again, and replies leave in full packets](queries/a-gateway-in-a-rush.md): Current. What a read that is passed on costs when thousands are under way, and the three changes that cut it by a fifth.
- [Which queries a server works on](queries/admission.md): Current. Which of people's queries a server works on in an overload.
- [Builds have turns of their own](queries/builds-have-their-own-turns.md): Current. A build of held views no longer stands in one line with its readers' mends, replies and finishing.
- [Bursts and backfill](queries/bursts.md): Replaced in part by incident. Keeping queries quick through each step's burst, and through backfill.
- [Cold queries and lookups](queries/cold-queries.md): Current. Label values without a walk over all series, and idle cores for one large query.
- [Correctly rounded sums, without a fork of Prometheus's engine](queries/engine.md): Current. Getting those from Prometheus's engine without a fork.
- [Who gets the exact path](queries/exact-budget.md): Current. Who gets the exact path.
- [The exact path reads columns](queries/exact-columns.md): Current. A scan reads a stored series in place and without its labels, and adds in two floats. That halves its time, and is still twice a bare kernel's.
- [The exact path: on other servers, and faster](queries/exact-path.md): Current. Reading raw samples on other servers, and faster.
- [A slot is for computing](queries/exact-slots.md): Current. An exact query gives up its slot while it waits for other servers, an overload takes no idle core away, and a refusal comes on arrival.
- [Federation, CORS and the rest of Prometheus's routes](queries/federation.md): Current. `/federate` fails when a count of its series would be refused, and otherwise names what it lacks in series of its own. CORS is for reads from listed origins.
- [A server that is not ready](queries/forwarding.md): Current. What a server does until it is ready.
- [Native histograms are inside a query's budget](queries/histograms-in-the-budget.md): Current. Where histograms take memory in a query, and how each place is charged without slowing floats.
- [Every server answers everything](queries/home-servers.md): Replaced in part by prefetching. Every server answering everything, or each expression at one.
- [Staying fast while a region is dark and everybody comes to look](queries/incident.md): Current. A dark region, a rush of viewers and a backlog, change by change.
- [No one type for all caches](queries/one-cache-type.md): Current. The caches keep their own maps, since a library's costs more and fits only two of them.
- [One queue for all long work](queries/one-queue.md): Current. All long work takes turns, by weight.
- [Twelve servers, and no dashboard waits for more than one](queries/prefetching.md): Current. Twelve servers, of which a dashboard waits for only one.
- [Nobody is rationed beside idle cores](queries/rations-and-idle-cores.md): Current. Rations fall only while no core is idle, and come back as fast once one is. Rounds give way after people.
- [Readers' time is rationed while a backlog is short of cores](queries/rations.md): Current. While a slow backlog waits for cores, people, rounds and the rules of its own hosts each get a share of the time, which halves until it waits no longer. They now heed idle cores.
- [One URL for queries](queries/read-proxy.md): Replaced in part by two-libraries. One URL for queries, through a server's failure.
- [Reads in a rush](queries/reads-in-a-rush.md): Current. A results cache for exact answers, and how long a query may wait.
- [Writing replies](queries/replies.md): Current. Writing JSON fast, and byte for byte.
- [One budget for each request](queries/request-budget.md): Current. One budget of memory and time for each request, and what may be learned.
- [Rules leave `query`](queries/rules-leave-query.md): Current. Alerts' readings and the recorder live above the query engine, and see a request through a snapshot at its cut.
- [Long work stands back until the network has been looked at](queries/standing-back.md): Current. A task yields its core by waiting for a byte on a pipe, since `runtime.Gosched` lets no message in.
- [The slowest dashboards](queries/tail.md): Current. The slowest dashboards.
- [The eighth check](queries/the-eighth-check.md): Current. Every step of a summary answer has its values, or is listed as withheld.

## recording-rules

- [An archive follows a change, or refuses it](recording-rules/following-or-refusing.md): Current. What an import, a deletion and a gap do to archived steps.
- [Recording rules are views](recording-rules/recording-rules.md): Replaced by tiles. Recording rules as views.
- [A recording rule can outlive its samples](recording-rules/rule-archives.md): Replaced by tiles. Recording rules that outlive their samples.
- [Recording rules as tiles](recording-rules/tiles.md): Current. Recording rules as a cache of their steps, in the place of views and archives.
- [A step exists from its offset until its samples expire](recording-rules/when-a-step-exists.md): Current. What a group's `query_offset` and the retention do to the steps of a recording rule.

## replication

- [Founding is an order](replication/founding.md): Current. Why a new cluster needs `vouch init`, and how the chart gives it.
- [Histories](replication/histories.md): Current. Telling apart two uses of the same log positions.
- [Reads under a lease, or behind a barrier](replication/leases.md): Current. How an acknowledged sample gets into every later answer, on any server.
- [The log: JetStream, and the guard that makes it safe](replication/log.md): Replaced by raft. The first log, on JetStream, and its guard.
- [Life without a majority](replication/lost-majority.md): Current. What is still answered, and what is said, when most of a shard's servers are gone.
- [What many servers say to each other](replication/many-servers.md): Current. The messages of 8 to 48 servers, counted; smaller heartbeats, a hub that is not abandoned, and why a triple keeps several shards.
- [Membership: three copies on N servers, and moving them](replication/membership.md): Replaced in part by raft. Three copies on any number of servers, and moving them.
- [Shards on three servers, answers from any](replication/mirrors.md): Current. Shards on three servers, and answers from any.
- [A volume that was rolled back](replication/old-snapshots.md): Current. A volume that was rolled back, and which of two promises had to give way.
- [Producers are placed by hash](replication/placement.md): Current. Producers in shards by hash, or by depot.
- [A server that lags gives a promise](replication/promises.md): Current. A late push no longer waits until every server has published it. A server that is behind promises to, and its own queries wait.
- [A quiet cluster](replication/quiet.md): Current. Making more servers cost little by themselves.
- [The log: etcd's Raft in place of JetStream](replication/raft.md): Current. The log on etcd's Raft: a new identity for a doubtful disk, recovery, and both logs measured.
- [A slow server hands over, and a dead one is replaced](replication/slow-and-dead.md): Current. A slow server hands over, and a dead one is replaced.
- [A plan for 400,000 hosts](replication/ten-fleets.md): Current. A plan for 400,000 hosts, of which nothing is built.
- [Pauses, rollbacks and hang-ups that one machine cannot see](replication/witnesses.md): Current. Pauses, rollbacks and hang-ups that one machine cannot see.
- [Replicas go to three zones](replication/zones.md): Current. Replicas in three zones, and how a pod learns its own.

## storage

- [Backup and restore](storage/backup.md): Current. Backup and restore.
- [Old days move to a bucket](storage/bucket.md): Current. `--object-store`: how a day leaves the disks, what goes with it, and who may delete an object.
- [Checkpoints are folders of hard links](storage/checkpoints.md): Replaced by raw-store. Trimming the log, and how checkpoints were made with the TSDB.
- [Servers collect their garbage together](storage/collecting-together.md): Current. All servers start their collections at the same moments of a step, since every push and dashboard waits for the slowest.
- [Deleting series](storage/deletion.md): Current. Deleting series, when every cache assumes that samples are only added.
- [A final backup loses nothing and names nothing](storage/final-backups.md): Current. Halting a cluster for the backup that moves it to more shards.
- [Finding series in the raw store](storage/finding-series.md): Current. A selection looks only at the producers that have each label that it asks for.
- [Backups in a bucket, which share their segments](storage/incremental-backups.md): Current. Backups in a bucket, which share their segments and run on a schedule.
- [Long windows from stored aggregates](storage/long-windows.md): Current. Weeks of samples from stored aggregates, with the same bits.
- [Lost spans, backups and readiness](storage/lost-spans.md): Current. Damage that is no loss, and a loss that must not keep a restore from being ready.
- [A series in tens of bytes, and one flag that bounds a server](storage/memory-bound.md): Current. A series in tens of bytes, and one flag that bounds a server.
- [Memory](storage/memory.md): Replaced by memory-bound. Where it went, with the TSDB.
- [A backup restores into more shards](storage/more-shards.md): Current. Restoring a backup into more shards.
- [One account of what clients make a server keep](storage/one-account.md): Current. Patterns and held definitions are kept once and measured, the plan has shares, and a test holds the sum to the heap.
- [Rarer collections of garbage](storage/rarer-collections.md): Current. How often a server and a gateway collect, when their heaps or their connections are many.
- [A raw store of our own](storage/raw-store.md): Current. The store that replaced Prometheus's TSDB.
- [A restart's first samples wait for one owner's short replay](storage/restarts.md): Current. A shard's owners take turns at checkpoints, a backfill is saved at once, and opening spells out no labels.
- [The retention goes through the log](storage/retention-in-the-log.md): Current. Making replicas and summaries agree on what has gone.
- [Repairing damage by content](storage/scrubbing.md): Current. Repairing a damaged file from replicas whose files are all different.
- [Shorter pauses for checkpoints](storage/short-pauses.md): Current. One replica's pause holds up every late push, so a checkpoint's draft is made on several cores.

## summaries

- [A backlog's way from the log to a reader](summaries/a-backlogs-way.md): Replaced by mending and catching up. How the code repaired summaries for a returning host, and where adding that host once would cut in.
- [Auditing collectors' partials](summaries/audits.md): Current. Catching a collector whose partials are not those of its samples.
- [The canary checks what was really sent](summaries/canary.md): Current. Checking what a running server really sent.
- [Returning hosts are added together, and named until then](summaries/catching-up.md): Current. While many backlogs come in, a shard has one round every 15 s, and a query's cut says from where their hosts still count as missing.
- [Selected series stay in memory between steps](summaries/columns-in-memory.md): Replaced by flat-programs. What a step keeps for the next, so that it reads only new samples.
- [Plan sets and learning over one stream](summaries/control-stream.md): Current. Plan sets and learning over one stream.
- [Summaries are derived state](summaries/derived-summaries.md): Replaced by summaries-as-a-cache. The first design, in which summaries were updated with each batch and never saved.
- [Distinct counts](summaries/distinct-counts.md): Current. Counting label values, exactly or by sketch.
- [Evaluating a producer's partials](summaries/evaluating.md): Replaced by flat-programs. Computing a producer's partials: kernels, or Prometheus's engine.
- [Exact sums](summaries/exact-sums.md): Current. Sums that do not depend on order.
- [Finding a view's producers](summaries/finding-producers.md): Current. Why a plan of 54,000 views took over 14 minutes with a collector on each host, and an index that does not depend on luck.
- [A flat program for each producer](summaries/flat-programs.md): Current. Evaluating a producer by one flat program, and when collectors' partials pay.
- [Views that the writers hold, outside the plan](summaries/held-views.md): Current. An undeclared panel is built once by the shards' writers, and held while it is read. The plan learns only what lasts.
- [Does learning work on what is really sent?](summaries/learning.md): Current. Whether learning works on what clients really send.
- [Grafana's lists of values](summaries/lists.md): Current. Grafana's lists of values.
- [Views that wait for a backlog are left alone](summaries/looking-in-a-backlog.md): Current. They are not looked at, swept or tidied until something has happened to them, and their shard keeps its writer.
- [A reader mends stale steps, and waits for no repair](summaries/mending.md): Current. A read brings stale steps to its own cut, for only the hosts that it will show, and leaves the view as it is.
- [One writer for each summary, and repairs in rounds](summaries/one-writer.md): Current. One replica computes each summary and repairs in rounds, but readers no longer wait for those: they mend.
- [A query orders the repair of its own views](summaries/ordered-repairs.md): Replaced by mending. Under a backlog, a query has only its own views repaired.
- [Partials that pay](summaries/partials-that-pay.md): Current. What collectors' partials save, for how many bytes, and why gateways do not merge them.
- [A plan changes by differences](summaries/plans-by-differences.md): Current. A change of the plan that costs what it changes.
- [A rank sketch that replicas agree on](summaries/rank-sketch.md): Current. Quantiles with a bound on the rank, on which replicas agree.
- [A backlog costs a panel only what it shows](summaries/readers-in-a-drain.md): Current. A panel neither reads nor caches its last steps if all is withheld there, keeps its points through the backlog of a withheld group, and shares what is left to mend.
- [What is built for a client waits for its room first](summaries/room-before-turns.md): Current. Mends, replies to peers and replies to clients each have a line, in which they hold nothing. A reader on a writer's own server gets its blocks uncopied.
- [Older steps on a shelf](summaries/shelves.md): Current. The steps that only an opening dashboard reads leave memory.
- [Quantile sketches](summaries/sketches.md): Current. Quantiles with a bound on the value.
- [Slabs in place of tables](summaries/slabs.md): Replaced in part by one-queue. One checked position for a shard in place of a table for each view, repairs on several cores, and files that only grow.
- [Summaries are a cache that knows when it is out of date](summaries/summaries-as-a-cache.md): Replaced in part by one-writer. Summaries that never hold up the log, are computed once, and are saved.
- [Pushes are summarized at the store](summaries/summarizing-pushes.md): Current. At the store, or in the gateway.
- [What a step of the summaries costs](summaries/the-cost-of-a-step.md): Replaced by flat-programs. What made a step of the summaries cheaper, and what it still spends.
- [The opening, and a server's death: panels wait, and stay where they are](summaries/the-opening.md): Current. A panel waits for up to 25 s, apart from the crowd, unless the overload lasts. A pause no longer moves a server's panels, and a line of viewers shares one read.
- [One query, several splits](summaries/variants.md): Current. One query, split in several ways.
- [Who waits, and what goes first](summaries/who-waits.md): Current. A rule sleeps until its step is computed, and no query waits for an order. Work rests for a backlog only by rations.

## testing

- [The journal is sorted into folders, and its indexes are generated](testing/a-sorted-journal.md): Current. Where an entry goes, and why closing a bug edits no list by hand.
- [Tests that pass on a busy machine](testing/ci.md): Current. Tests that pass on a busy machine.
- [The fault suite](testing/fault-suite.md): Current. Real processes under load, judged from outside.
- [Faults on more than three servers, and speed under overload](testing/faults-at-scale.md): Current. The same on more than three servers, and under overload.
- [Holding answers to what was produced](testing/produced.md): Current. Holding answers to what a fleet produced, and not only to what was saved.
- [How we know that a summary answer is right](testing/query-testing.md): Current. Summary answers against raw samples, from a seed.
- [The roster's rules as scripts](testing/roster-scripts.md): Current. Why each rule of the roster has a story that can be read without the code.
- [Showing the known issues of speed](testing/showing-slowness.md): Current. Timed tests of the known issues of speed, and three issues that have none.
- [A simulation of the core, and what it found](testing/simulation.md): Current. The core in one goroutine, and what that found.
- [Splitting the largest types](testing/splitting-large-types.md): Current. Where the roster, the store, the API and a query were cut, and why the lane was not.
- [The judge after a failed run](testing/the-judge-after-a-failed-run.md): Current. How the judge explains 500,000 refusals in seconds and bounds its memory, and why its senders never went back to a gateway.
- [Enumerating small worlds](testing/worlds.md): Current. Every small world of a few senders, held to an oracle, and which still get wrong answers.
