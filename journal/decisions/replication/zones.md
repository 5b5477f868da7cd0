# Replicas go to three zones

> Current. Replicas in three zones, and how a pod learns its own.

Shards were dealt out to servers in the order of their names. With servers called `a-1`, `a-2`, `b-1` and so on, the loss of zone `a` took the majority of half the shards, and over 95% of dashboards failed.
Names that happened to alternate did well until the first `remove` and join. Of 1,000 placements on twelve servers, 41 survived the loss of any zone.
Each server now has a zone in the placement, and no move puts two replicas into one while another is free.

## One rule

A stream's *crowding* is the number of its owners that share a zone with another, as far as zones are left for them. A replica may go only where crowding becomes the least that its two fellow owners allow.
A stream that is more crowded than that moves by itself. Drains, removals, joins and balancing all pass through that one test, and the logs of the plan, the rules and the placement are streams like any other.

| case | what follows | what we did not do |
| --- | --- | --- |
| one zone, or none | the placement of before | |
| two zones | two replicas and one. Neither zone can be lost, but both have all the data | Ignoring zones below three leaves shards wholly in one |
| uneven zones | a small zone's servers carry more | Even load would put two replicas in the large zone |
| a drain, while the rest of that zone is down | it waits | Going elsewhere would break the promise silently, and move everything twice |
| a server without a zone | It shares a zone with nobody. Nothing is spread until all have one, and it cannot join a cluster that has several | Our first thought was one zone for all such servers. On paper, the first server to be restarted with `--zone` then gets a replica of every shard |

Spreading shards is not enough. An answer needs [the word of most servers](witnesses.md), so zones of 2, 1 and 1 do not survive the loss of the first, though every shard keeps two replicas. `vouch status` checks both.

## Triples and leaders

Founders know only their own zone. The one that founds the cluster has heard from all of them by then, so it deals the shards out anew, a server from each zone in turn. Three equal zones make disjoint triples, and nothing moves.
Founding as before and then moving would have worked too, but would have copied a restored backup once more.

An existing cluster with 24 shards, whose servers' names sort by zone, as the planner moves it:

| zones of | moves | the fewest that would spread it | triples afterwards | if founded so |
| --- | --- | --- | --- | --- |
| 2, 2, 2 | 25 | 25 | 2 | 2 |
| 3, 3, 3 | 51 | 50 | 5 | 3 |
| 4, 4, 4 | 39 | 38 | 13 | 4 |

Grown from three servers to twelve, three at a time, a cluster at first ended on 7 triples. The zones are now evened out one after the other, and it ends on 4 with no more moves. Only preferring that order, without waiting for a zone's last moves, gave 8.
Fewer triples otherwise only break ties. No replica moves for their sake alone, since a move copies a shard's whole history.

`vouch status` counts the moves to go by planning them all. For 48 servers and 256 shards that took 7.3 s, and takes 0.6 s since the planner skips what cannot beat its best move so far.

Each stream's first owner leads it. When nothing is moving, leads are now passed along chains of owners until no server could hand one to a server with two fewer. That copies nothing.

## Kubernetes

| how a pod learns its zone | |
| --- | --- |
| the downward API | Only 1.35 and later copy the node's zone to the pod by default. On 1.34 the zone would be empty, without a word |
| a StatefulSet for each zone | Users must list their zones, and an existing release cannot rename its servers |
| an init container with `kubectl` | A second image to trust |
| **the server gets its node** | Chosen. The client library is linked already, for discovery. A server that has run before starts without an answer |

On a real API server and scheduler (1.34.3, no kubelets) with 5, 3 and 3 nodes in three zones, six servers were placed two to a zone, and all 19 pods were admitted under `restricted`. A server read its zone with the token of the chart's service account.

`restricted` forbids the `hostPath` in which collectors kept their spools. A plain `emptyDir` lost unsent samples whenever a pod was deleted during an outage, as by an upgrade.

| option | why, or why not |
| --- | --- |
| a volume claim | A DaemonSet has no claim for each node, and an ephemeral claim goes with its pod |
| one claim on a `hostPath` PersistentVolume | It would pass admission, but only by evading what the standard is for, and the folder would be root's |
| a `preStop` hook | The image has no shell, and a hook cannot see what is spooled only as the collector stops |
| **`--linger`, with a long grace period** | Chosen. A collector that is told to stop goes on scraping until its spool is empty. An `emptyDir` already outlasts a crash |

The default of 15 minutes is a compromise, since after `helm uninstall` every collector waits that long for servers that are gone.
An upgrade keeps the `hostPath` if the release has one.

One ConfigMap held about 2,400 rules. Files now spill into 32 more by a hash of their names. Filling them in order would be tighter, but files would then move, and a kubelet may see one ConfigMap change before another.
20,000 rules in 8.8 MB installed. They were copies of one file, and compressed to half of the 1 MiB that Helm can keep, and 20,000 different ones were refused, where 5,000 fitted.
No chart can get round that, since a release holds its values too. So `ruleConfigMaps` mounts ConfigMaps that Helm does not own, and five of them held the 20,000. Spare names in the projected volume would have needed no restart, but there two files of one name hide each other in silence.

## Losing a zone

Six servers in three zones played 6% of the fleet with its rules, through a gateway, on a machine at a load of 40 to 60 (`tools/bench/days/zone.yaml`, one run). One zone was killed for 40 s, and later another frozen for as long.
No dashboard failed or took a second, no page of 100 was lost or false, and no sample was lost. The worst 10 s came as the killed zone returned, with a p99 of 0.7 s.

| fault scenario, one run each | longest wait for an answer | for an ack |
| --- | --- | --- |
| `zone-kill` | 0.6 s | 5.9 s |
| `zone-cut-off` | 1.3 s | 6.0 s |
| `zone-changes` | 1.4 s | 6.1 s |

Nobody was named absent. The 6 s are the term of a lease, which late samples wait out: a lease ends early only if all other servers have lost touch with its holder, and two that are cut off together have not.

The first runs of all these passed with a bug. The placement with zones and a founder's own first one both have version 0, so only the log took the new one. The stores kept two replicas in a zone, and their third carried them through.
The first change of the placement then wiped the zones, and it took [an automatic replacement](slow-and-dead.md) to show that.

## On the bad day

The judge's bad day at a tenth of the fleet, on the same six servers. A zone goes for 100 s just as the dark region's backlog begins. Each cell is one run, on a machine that was shared.

| | killed, at first | frozen, at first | killed, later | frozen, later |
| --- | --- | --- | --- | --- |
| dashboards that failed in the 18 s after the loss | 229 | 34 | 0 | 0 |
| that took over a second then | 94 | 105 | 0 | 45 |
| that failed as the zone returned | 8 | 10 | 0 | 0 |
| that took over a second then | 36 | 36 | 21 | 0 |
| recovered after its return, s | 26 | 24 | 24 | 0 |
| a page's delay at p99 in the worst minute, s | 8.6 | 9.7 | 8.9 | 23 |

No run lost a sample or a page, paged falsely or gave a wrong answer. The later build has many other changes, [the choice of writers](../summaries/one-writer.md) among them, and ran under less load. So no gain here is one change's alone.

One change was made for the return. A server that thawed had its log again after 15 s, and at once counted as ready and as its shards' writer, though it lacked 100 s of summaries. Its queries then waited their 2 s.
It now counts as whole once it has copied those too, or after 30 s. A server that was restarted is not covered: some dashboards are still slow about 20 s after it starts. Our guess, which was not checked, is that it becomes the writer before it has read its recent samples.
