# Journal

One entry for each decision: the problem, what was tried, what was measured, and why we chose as we did. Entries are history, and one that has been
overtaken points to what replaced it. [docs/architecture.md](../docs/architecture.md) says how things are now.
Older entries use names that have since changed, and [old-names](old-names.md) translates them.

## The idea

- [completeness](completeness.md): up to when an answer is complete, when some producer is always late
- [refused-samples](refused-samples.md): how long a refused sample is missing, samples out of turn, and what naming a producer costs its acks
- [ending-on-proof](ending-on-proof.md): what a stale marker means, and when a silent series has ended
- [dated-series](dated-series.md): how a pushed cAdvisor is judged, whose timestamps keep no interval
- [streams](streams.md): why each series is judged on its own, and how whatever is missing stays named
- [summaries-as-a-cache](summaries-as-a-cache.md): summaries that never hold up the log, are computed once, and are saved
- [one-writer](one-writer.md): one replica computes each summary and repairs in rounds, and readers only wait.
- [slabs](slabs.md): one checked position for a shard in place of a table for each view, repairs on several cores, and files that only grow
- [shelves](shelves.md): the steps that only an opening dashboard reads leave memory
- [first-days-with-one-writer](first-days-with-one-writer.md): a blackout and a bad day at a quarter of the fleet, and a whole fleet that gave no figure
- [whole-fleet-start](whole-fleet-start.md): why the whole fleet could not catch up, though calm had become cheap
- [large-runs](large-runs.md): the whole fleet, its bad day and the platform on a quiet machine
- [both-targets](both-targets.md): the fleet and the platform on separate machines
- [the-cost-of-a-step](the-cost-of-a-step.md): what made a step of the summaries cheaper, and what it still spends
- [flat-programs](flat-programs.md): evaluating a producer by one flat program, and when collectors' partials pay
- [plans-by-differences](plans-by-differences.md): a change of the plan that costs what it changes
- [columns-in-memory](columns-in-memory.md): what a step keeps for the next, so that it reads only new samples
- [derived-summaries](derived-summaries.md): the first design, in which summaries were updated with each batch and never saved
- [leases](leases.md): how an acknowledged sample gets into every later answer, on any server
- [clocks](clocks.md): one time for the cluster, which a wrong wall clock cannot move
- [readings](readings.md): why a query costs no more when thousands of its producers are absent
- [coverage-in-a-drain](coverage-in-a-drain.md): counting absentees when every one of them changes between two refreshes
- [mirrors](mirrors.md): shards on three servers, and answers from any
- [quiet](quiet.md): making more servers cost little by themselves

## Getting samples in

- [what-people-have](what-people-have.md): OTLP over gRPC, rule objects and their sync, and Alertmanagers by discovery
- [batch-format](batch-format.md): what a producer sends, with its labels only once
- [collector-streams](collector-streams.md): seals, epochs and the spool
- [gateway](gateway.md): taking pushes while keeping nothing
- [sources](sources.md): hosts that all scrape `localhost`, senders without a replica label, and OTLP scopes
- [real-senders](real-senders.md): right numbers under the defaults of Prometheus, its Operator, OpenTelemetry and Grafana
- [own-trouble](own-trouble.md): why no host pages for the cluster's outage, refusal or lost shard
- [waiting-for-markers](waiting-for-markers.md): what clean answers cost in age, while pods come and go
- [summarizing-pushes](summarizing-pushes.md): at the store, or in the gateway
- [placement](placement.md): producers in shards by hash, or by depot
- [evaluating](evaluating.md): computing a producer's partials: kernels, or Prometheus's engine
- [replicas](replicas.md): counting a pair of Prometheus servers once
- [lanes](lanes.md): why each sender has a state of its own, how those add up, and what a piece of a scrape costs
- [pieces](pieces.md): admitting scrapes that a Prometheus has split, in work, memory and cache misses
- [applying](applying.md): what a server spends on a sample and on a series, in calm, behind and under churn
- [sublists](sublists.md): sending no labels for a piece that a request has cut
- [submitting](submitting.md): acks that waited for a tick, the garbage of lining batches up, and how fast a backlog drains
- [platform](platform.md): five times the series, giant producers, and pods that come and go
- [members](members.md): several sources in one producer, and silences that are no loss
- [one-view](one-view.md): checking what answers show against each sender's view, in place of more rules for publishing
- [publishing](publishing.md): one series out of several senders, with no faked reset, and each sender readable alone
- [stampedes](stampedes.md): keeping 40,000 collectors out of step
- [fairness](fairness.md): making a write storm cost only those who make it
- [recovery](recovery.md): draining a whole fleet's backlog after an outage
- [collecting](collecting.md): service discovery within the collector's budget, reloading, and why a target is down
- [import](import.md): a Prometheus's history as marked pushes, and dashboards without their variables
- [moving-over](moving-over.md): the order of the guide's steps, and a test that follows them
- [exemplars](exemplars.md): through the log, into a queue that is bounded by bytes
- [bad-input](bad-input.md): the worst input that fits each limit

## Keeping them

- [full-servers](full-servers.md): whose new series a full server refuses, and how a deletion frees room
- [old-snapshots](old-snapshots.md): a volume that was rolled back, and which of two promises had to give way
- [raft](raft.md): the log on etcd's Raft: a new identity for a doubtful disk, recovery, and both logs measured
- [log](log.md): the first log, on JetStream, and its guard
- [membership](membership.md): three copies on any number of servers, and moving them
- [zones](zones.md): replicas in three zones, and how a pod learns its own
- [slow-and-dead](slow-and-dead.md): a slow server hands over, and a dead one is replaced
- [more-shards](more-shards.md): restoring a backup into more shards
- [upgrades](upgrades.md): one format for the cluster, so that two builds can run side by side
- [format-6](format-6.md): one set of rules, entered by one restart
- [retention-in-the-log](retention-in-the-log.md): making replicas and summaries agree on what has gone
- [lifetimes](lifetimes.md): when a series was there, once the roster has forgotten it, and what is withheld if too many are
- [lost-spans](lost-spans.md): damage that is no loss, and a loss that must not keep a restore from being ready
- [raw-store](raw-store.md): the store that replaced Prometheus's TSDB
- [scrubbing](scrubbing.md): repairing a damaged file from replicas whose files are all different
- [long-windows](long-windows.md): weeks of samples from stored aggregates, with the same bits
- [checkpoints](checkpoints.md): trimming the log, and how checkpoints were made with the TSDB
- [deletion](deletion.md): deleting series, when every cache assumes that samples are only added
- [backup](backup.md): backup and restore
- [incremental-backups](incremental-backups.md): backups in a bucket, which share their segments and run on a schedule
- [histories](histories.md): telling apart two uses of the same log positions
- [lost-majority](lost-majority.md): what is still answered, and what is said, when most of a shard's servers are gone

## Arithmetic

- [exact-sums](exact-sums.md): sums that do not depend on order
- [engine](engine.md): getting those from Prometheus's engine without a fork
- [sketches](sketches.md): quantiles with a bound on the value
- [rank-sketch](rank-sketch.md): quantiles with a bound on the rank, on which replicas agree
- [distinct-counts](distinct-counts.md): counting label values, exactly or by sketch

## Answering

- [usage](usage.md): what a metric costs and feeds, where a drop acts, and the log of queries
- [teams](teams.md): sharing a cluster by rewriting queries, and routes that refuse teams unless they know of them
- [at-night](at-night.md): what refusals, the status and a page's links tell somebody who is paged
- [control-stream](control-stream.md): plan sets and learning over one stream
- [learning](learning.md): whether learning works on what clients really send
- [variants](variants.md): one query, split in several ways
- [lists](lists.md): Grafana's lists of values
- [exact-budget](exact-budget.md): who gets the exact path
- [exact-path](exact-path.md): reading raw samples on other servers, and faster
- [cold-queries](cold-queries.md): label values without a walk over all series, and idle cores for one large query
- [replies](replies.md): writing JSON fast, and byte for byte
- [forwarding](forwarding.md): what a server does until it is ready
- [read-proxy](read-proxy.md): one URL for queries, through a server's failure
- [home-servers](home-servers.md): every server answering everything, or each expression at one
- [alerts](alerts.md): alerts as decisions in a log
- [audits](audits.md): catching a collector whose partials are not those of its samples
- [witnesses](witnesses.md): pauses, rollbacks and hang-ups that one machine cannot see
- [fixes-of-0.3](fixes-of-0.3.md): a line for each fix of that version
- [past-runs](past-runs.md): the versions, measured against one another
- [figures-before-0.4](figures-before-0.4.md): the peers, long histories and separate machines, on older builds
- [outbox](outbox.md): every episode of an alert reaches Alertmanager
- [two-readings](two-readings.md): deciding alerts by values, with the missing hosts gone and carried on
- [rules-in-batches](rules-in-batches.md): what a rule's step costs, in calm and with a region dark
- [partial-pages](partial-pages.md): paging on part of a group, and knowing a deploy from an outage
- [recording-rules](recording-rules.md): recording rules as views
- [tiles](tiles.md): recording rules as a cache of their steps, in the place of views and archives
- [rule-archives](rule-archives.md): recording rules that outlive their samples
- [access](access.md): one authority, signed tokens, and certificates for members
- [ports](ports.md): strangers' connections, web pages, and private folders
- [web](web.md): the web page

## Speed and cost

- [baseline](baseline.md): the first version that ran end to end
- [memory](memory.md): where it went, with the TSDB
- [tail](tail.md): the slowest dashboards
- [bursts](bursts.md): keeping queries quick through each step's burst, and through backfill
- [memory-bound](memory-bound.md): a series in tens of bytes, and one flag that bounds a server
- [beat](beat.md): a server's shards append to the log together
- [partials-that-pay](partials-that-pay.md): what collectors' partials save, for how many bytes, and why gateways do not merge them
- [incident](incident.md): a dark region, a rush of viewers and a backlog, change by change
- [one-queue](one-queue.md): all long work takes turns, by weight
- [ordered-repairs](ordered-repairs.md): under a backlog, a query has only its own views repaired
- [reads-in-a-rush](reads-in-a-rush.md): a results cache for exact answers, and how long a query may wait
- [admission](admission.md): which of people's queries a server works on in an overload
- [whole-fleet](whole-fleet.md): 40,000 pushers through gateways, when we first held them
- [prefetching](prefetching.md): twelve servers, of which a dashboard waits for only one
- [wide-fleet](wide-fleet.md): the whole fleet with 400 shapes and TLS, and what collapsed
- [ten-fleets](ten-fleets.md): a plan for 400,000 hosts, of which nothing is built
- [scale](scale.md): showing the fleet on real machines

## How we know

- [query-testing](query-testing.md): summary answers against raw samples, from a seed
- [simulation](simulation.md): the core in one goroutine, and what that found
- [worlds](worlds.md): every small world of a few senders, held to an oracle, and which still get wrong answers
- [produced](produced.md): holding answers to what a fleet produced, and not only to what was saved
- [canary](canary.md): checking what a running server really sent
- [request-budget](request-budget.md): one budget of memory and time for each request, and what may be learned
- [fault-suite](fault-suite.md): real processes under load, judged from outside
- [faults-at-scale](faults-at-scale.md): the same on more than three servers, and under overload
- [real-machines](real-machines.md): power loss and partitions on separate machines
- [final-check](final-check.md): the checks repeated after the last fixes
- [seeds](seeds.md): what forty times as many seeds found once the rewritten parts met
- [fault-check-2](fault-check-2.md): the independent check after the log, the roster and the summaries were rewritten
- [fault-check-3](fault-check-3.md): the independent check of prefetching, deletion and the reboot guard, and what is still open
- [fault-check-4](fault-check-4.md): all scenarios and seeded bugs during the fixes of 0.3.0, with three failures, and the state of the checks that had been loosened
- [fault-check-5](fault-check-5.md): the scenarios, the reproductions and twelve recorded runs after the third batch of fixes, with one scenario that fails on speed
- [fault-check-6](fault-check-6.md): the scenarios and the reproductions after the fixes for what testers found, with one failure of each
- [fault-check-7](fault-check-7.md): the scenarios, the reproductions and the long runs after the last fixes, with one scenario that fails on speed
- [promise-check-1](promise-check-1.md): the independent check of the promises during the fixes of 0.3.0, with each breach and what was not checked
- [promise-check-2](promise-check-2.md): the same check repeated after those fixes, with a second reading of the breaches that were put down to the recorder
- [promise-check-3](promise-check-3.md): the check before the last fixes, which also covers PromQL against Prometheus, overload, many rules and retention by size
- [promise-check-4](promise-check-4.md): the check during the last fixes, on 39 seeds with no breach let pass, with what it found and what is still open
- [promise-check-5](promise-check-5.md): the check during the last batch of fixes, on 51 seeds, with an upgrade, TLS, failing calls and two Alertmanagers, and 15 more promises
- [promise-check-6](promise-check-6.md): the check of all 120 promises before the last fixes, on 30 seeds, with four new bugs
- [promise-check-7](promise-check-7.md): all 120 promises again after the fixes for what testers found, on 12 seeds, with one new bug
- [promise-check-8](promise-check-8.md): the check after the last fixes, on 12 seeds, with two known issues and one breach that is still open
- [promise-check-9](promise-check-9.md): the check as the roster's write side was replaced, on 14 seeds and with pairs under load, with what still fails
- [promise-check-10](promise-check-10.md): the check as serving was replaced, with dashboards under late samples, backlogs and deletions
- [promise-check-11](promise-check-11.md): the check of slabs, programs, zones and teams, with random queries beside Prometheus
- [promise-check-12](promise-check-12.md): the last check of 0.4.0, with every scenario, seeded bug and reproduction, and a double count after forgetting
- [promise-check-13](promise-check-13.md): checks of 0.5 between its fixes
- [The last check of 0.5](promise-check-14.md)
- [small-print](small-print.md): the limits of 0.2 that took back a promise, and what became of each
- [changed-checks](changed-checks.md): a second reading of the checks that changed in 0.3.0, and which of them are weaker than they should be
- [changed-checks-2](changed-checks-2.md): the same for the checks that were changed after that reading
- [changed-checks-3](changed-checks-3.md): and for those of the third batch of fixes
- [changed-checks-4](changed-checks-4.md): and for those of the fixes for what testers found, of which two had been weakened
- [changed-checks-5](changed-checks-5.md): and for those of the last fixes, of which two tests of discovery and those of slow moves had been weakened
- [changed-checks-7](changed-checks-7.md): the oracles, upgrade tests and limits of 0.4.0: which checks are weaker, and which limits lack a twin
- [changed-checks-8](changed-checks-8.md): the twins and looser oracles that closed the last known wrong answers, and a limit that was a bug
- [changed-checks-9](changed-checks-9.md): the tests that went with the tables and the kernels, and three twins
- [showing-slowness](showing-slowness.md): timed tests of the known issues of speed, and three issues that have none
- [mended-checks](mended-checks.md): checks that failed without a bug, missed a seeded one, or could hide one
- [changed-checks-10](changed-checks-10.md): the tests that changed with the turns, the episodes and the split packages, two faults of the fault suite, and what the shorter manual had lost
- [changed-checks-11](changed-checks-11.md): the checks that changed with format 7, three that were restored, and two bugs that had passed for limits
- [changed-checks-12](changed-checks-12.md): bugs that were seeded behind the later changes to oracles, and two checks that were tightened
- [changed-checks-13](changed-checks-13.md): a new test that failed at random, three checks that were tightened, and what the new twins show
- [closed-since-0.3](closed-since-0.3.md): an audit of the losses, wrong answers and wrong pages that were known in 0.3
- [untraced-failures](untraced-failures.md): what lay behind the failing seeds of the recorder and the simulation, and the checks that are strict again
- [testers](testers.md): what four rounds of testers found on real processes, and the leads that nobody followed
- [testers-2](testers-2.md): the same for the last batch of fixes, two of which were undone
- [suspicions](suspicions.md): what became of the things about answers that were only suspected
- [compliance](compliance.md): Prometheus's suites for remote write and for alerts, and each failure explained
- [new-reader](new-reader.md): what somebody who knew only Prometheus misread in the documents
- [splitting-large-types](splitting-large-types.md): where the roster, the store, the API and a query were cut, and why the lane was not
- [format-7](format-7.md): why 0.5 takes one restart of all servers
- [ci](ci.md): tests that pass on a busy machine
- [bugs](bugs.md): each bug that mattered up to version 0.2, how it was found, and its fix
- [bugs/](bugs/README.md): one entry for each bug since, fixed or open
