# The last large runs of 0.6

> The whole fleet's bad day recovers in 39 to 85 s and still fails dashboards, the whole platform runs, and 40,000 collectors start slowly.

[The questions](questions-for-many-machines.md) were written first. The bad day's machines and commands are [those of before](where-the-bad-days-time-goes.md#method), with **gateways of 8 cores where they had 4**, from the fourth run on.
The aim bounds only the servers' cores. A gateway took 3.4 of its own in the backlog, with its tunnels, so the smaller ones were one cause of the earlier collapses.

## The bad day on the last build

The build is `968dbe71`, with 15 minutes of history and all six minutes of the day. The runs followed each other on the same machines, and were not alternated with 0.5: [that was done at half the fleet](timing-0.6.md).
*Failed* leaves out the dashboards that were rightly refused as incomplete, which are a sixth of all.

| run | aim | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| dashboards that failed, of 128,460 | none | **4,369** | **18,831** | **1,725** |
| of those, before the backlog | none | **370** | 0 | **1** |
| the worst minute | 250 ms, and 2 s for all | **fails** | **fails** | **6.8 s, and fails for all** |
| the worst 10 s of open dashboards before the backlog, p99 | 250 ms | **1,249 ms** | **740 ms** | **701 ms** |
| recovered after | 45 s | **78 s** | **85 s** | 39 s |
| pages, p99 and the slowest | 15 s | 10.5 s, **45 s** | **15.9 s, 45 s** | 10.6 s, 15.0 s |
| the slower of the two declarations | 30 s | 20 s | 14 s | 16 s |
| the servers' mean cores | 26 | 23.3 | 24.9 | 22.4 |
| the largest server's peak, GiB | | 12.4 | 13.6 | 12.2 |
| of 400 checked answers: right, undecided | | 398, 2 | 396, 4 | 396, 4 |
| the most cores that a server lost to its host | | 0.8 | 0.1 | 0.1 |

No answer was wrong, no page was lost or false, and none of about 11 million audited samples in each run was lost or doubled. In the stalest minute the median dashboard was 15 s behind, where the aim is 10.
The second run had quiet servers and failed most, so **the machines are not the cause of what is left.** The first refused 1,795 panels as stale, about 75 s after the kill, which we have not traced. The judge did not excuse one refusal as incomplete in the first run and two in the third. Its examples are of one host's `build_info`.

## The runs before it

Each is one run of 220 or 230 s. The first three were stopped before the judge had checked their answers.

| the build | the machines | what it showed |
| --- | --- | --- |
| servers collect garbage together, and viewers wait for first loads | the judge's lost up to 5 cores to its host | The backlog collapsed, with 45,000 to 90,000 mends a second. |
| with [promises](what-a-drain-waits-for.md), and the first of [the readers' changes](../decisions/summaries/readers-in-a-drain.md) | two servers lost 3 to 4 cores, and the judge 2 | The opening collapsed too: viewers that waited long filled the client. |
| `982d93df` | one server lost over 4 cores, and one gateway had none left | Pushes stuck in that gateway from 140 s, while the servers did well. The whole fleet then was late, and did not recover. |
| `f02da917` | quiet, and larger gateways | **No collapse.** 3,268 of 88,851 dashboards failed, all in the backlog. It recovered in 62 s, and pages took 10.4 s at p99. |
| `92fc8868`, with `ed5fbe5c`: all long work gives way to late records | the same ones | The backlog was in after 30 s, not 50, and it recovered in 49 s. But 7,902 dashboards failed, of which 1,184 in the opening. So that commit is reverted. |

Three things changed between the third and the fourth: the build, the gateways and the machines' neighbours. **So the fourth does not show how much the code gained.** Half the fleet on the quiet machine does.
The first three show something else: a server that loses half its cores for minutes can still bring the day down.

## Where the time goes

This is the fourth run. [The limits](where-the-bad-days-time-goes.md#the-limits) are unchanged. It had 10 minutes of history.

| phase | took | the limit | times the limit |
| --- | --- | --- | --- |
| loading the history | 105 s | 7 s | 15 |
| calm | 15.3 server cores; a dashboard in 17 ms, and the slowest 1% in 44 | 2.2; 6 ms | 7; 3 |
| the opening | 25 s, of which 15 are the workload's own; the slowest 1% of dashboards took 9 s | 0.5 s | 20 |
| the rush | 27.5 server cores; 20 to 26 ms, and the slowest 1% in 0.1 to 0.8 s | 4; 6 ms | 7; 4 |
| the backlog | 50 s | 2 s | 25 |

| dashboards | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 195 s |
| --- | --- | --- | --- | --- | --- | --- |
| failed, % | 0.0 | 0.0 | 0.0 | 0.0 | 14.9 | 0.0 |
| rightly incomplete, % | 0.0 | 2.7 | 28.0 | 37.0 | 18.6 | 0.3 |
| p50 in the worst 10 s, ms | 17.4 | 17.7 | 46.2 | 25.7 | 319 | 71.6 |
| p99 of those open all along, ms | 43.6 | 82.9 | 736 | 606 | fails | 1,273 |
| p99 of all, ms | 43.6 | 82.9 | 9,155 | 753 | fails | 6,608 |
| scrapes not yet acknowledged, thousands | 6.8 | 31.7 | 68.7 | 155 | 108 | 10.2 |

| all servers | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 195 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 15.3 | 14.2 | 36.1 | 27.5 | 36.4 | 23.6 |
| cores: the rest, mostly the network | 4.3 | 4.9 | 7.5 | 6.9 | 7.1 | 4.5 |
| cores: taken by the host | 0.4 | 0.2 | 0.3 | 0.3 | 2.3 | 2.7 |
| cores: idle, with a disk busy | 0.4 | 0.4 | 0.3 | 0.4 | 0.2 | 0.3 |
| cores: idle | 42.0 | 43.0 | 18.5 | 26.9 | 17.3 | 31.3 |
| MB/s sent | 66.8 | 69.5 | 169 | 232 | 198 | 165 |
| packets sent again, a second | 0.6 | 1.5 | 52.2 | 11.7 | 137 | 34.2 |
| MB/s written | 94.7 | 82.8 | 97.2 | 98.8 | 84.7 | 61.6 |
| a disk was busy, % | 8.9 | 8.9 | 9.5 | 9.3 | 7.9 | 9.5 |

| the servers' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 195 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 1.7 | 1.1 | 2.7 | 2.2 | 2.4 | 1.8 |
| summaries | 0.9 | 2.7 | 10.0 | 5.7 | 8.5 | 5.4 |
| rules | 0.8 | 1.2 | 2.8 | 1.5 | 2.8 | 1.9 |
| exact | 0.1 | 0.7 | 3.5 | 3.8 | 2.9 | 1.2 |
| queries | 1.3 | 2.6 | 6.0 | 4.4 | 6.7 | 4.0 |
| for peers | 0.8 | 0.4 | 2.8 | 1.3 | 3.2 | 1.8 |
| ingest | 5.1 | 2.4 | 3.3 | 3.1 | 5.2 | 2.6 |
| log | 1.4 | 1.1 | 1.2 | 1.3 | 1.0 | 1.1 |
| HTTP | 1.0 | 0.7 | 2.0 | 1.9 | 2.1 | 1.9 |
| waking | 1.3 | 0.9 | 1.0 | 1.6 | 1.1 | 1.3 |
| other | 0.7 | 0.5 | 0.9 | 0.7 | 0.5 | 0.6 |

| all gateways | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 195 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 2.5 | 2.4 | 3.4 | 3.6 | 4.4 | 4.1 |
| cores: the rest, mostly the network | 1.0 | 1.0 | 2.2 | 2.1 | 2.3 | 2.0 |
| cores: taken by the host | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |
| cores: idle | 12.2 | 12.2 | 10.2 | 10.0 | 9.1 | 9.7 |
| MB/s sent | 37.6 | 37.6 | 101 | 151 | 139 | 119 |
| packets sent again, a second | 0.6 | 0.4 | 31.8 | 55.4 | 116 | 16.6 |

| the gateways' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 195 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 |
| queries | 0.4 | 0.3 | 0.8 | 0.8 | 0.9 | 0.8 |
| ingest | 0.9 | 0.8 | 0.9 | 0.8 | 1.4 | 1.2 |
| HTTP | 0.7 | 0.7 | 1.1 | 1.2 | 1.3 | 1.3 |
| waking | 0.4 | 0.4 | 0.5 | 0.6 | 0.6 | 0.6 |

| queries on a server that wait for | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 195 s |
| --- | --- | --- | --- | --- | --- | --- |
| another viewer | 0.0 | 0.0 | 10.6 | 0.7 | 141 | 29.9 |
| the gate | 0.0 | 0.0 | 0.0 | 0.0 | 39.8 | 0.0 |
| an exact slot | 0.0 | 0.0 | 0.0 | 4.6 | 14.3 | 0.0 |
| a peer | 0.3 | 0.0 | 0.1 | 1.3 | 60.5 | 4.3 |
| a lease | 2.7 | 2.6 | 4.4 | 8.4 | 33.5 | 19.5 |
| a core | 0.0 | 0.2 | 1.8 | 7.3 | 60.3 | 2.6 |

| seconds until a server, to 5 s | half | 90% | the last | which was last |
| --- | --- | --- | --- | --- |
| had built the plan | 15 | 20 | 20 | server-0 |
| stopped refusing the rush, from 45 s | 23 | 28 | 28 | server-4 |
| took no more samples than in calm, from 140 s | 43 | 43 | 43 | server-3 |
| stopped refusing, from 140 s | 63 | 63 | 63 | server-3 |

## The whole platform

It runs for the first time. This is one run of `92fc8868`, on 15 machines of 8 cores in three zones, each with a server and a gateway. No machine lost over 0.2 cores to its host.

    vouch server --dir DIR --name server-N --zone ZONE --members ... --listen 0.0.0.0:9090 --open --shards 30 --memory 24GiB --plan-shard-bytes 4000000000
    judge --workload platform.yaml --cluster cluster.json --declare --ruler --brief 0.98 --history 3m --duration 4m --connections 8000 --check 200

One zone's servers and gateways were killed at 135 s.

| | aim | measured |
| --- | --- | --- |
| 100,000 rules are live, with senders that began a minute behind | 3 minutes | 82 s, after 31 s for the dashboards' plan |
| calm | 50 server cores | 35, and 190 GiB |
| a dashboard in calm | 100 ms at p99 | 23 ms at the median, and **52 to 545 ms** at p99 in each 10 s |
| the worst minute after the zone's loss | 1 s | **3.0 s** |

The senders fell up to 44 s behind after the loss, and were level 85 s after it, while the ten servers took 38 of their 80 cores. We did not trace why they fell behind with cores idle. A third of the gateways had died too.
No panel was refused as overloaded. Of 48,000 dashboards, 56 had a panel refused as incomplete, and **the judge did not excuse 26**: 22 after the loss, and 4 before it, which are not traced.
Pages took 23 s at p99, and none was lost or false. All 400 checked answers were right, and none of 4.4 million audited samples was lost or doubled.

[The run before it](scale-out.md#the-platform) collapsed. We take promises for the cause of the gain, since acks had mostly waited for mirrors. Shorter checkpoints came between the two as well.

## 40,000 collectors

This is `968dbe71`, on 15 servers of 4 cores as [before](scale-out.md#the-collectors), with 5 minutes of history.

After 145 s, 9,365 hosts had loaded theirs, against 1,916 after 134 s before. At 4 minutes the servers were 80 to 95% busy, each had 13,000 to 17,500 connections, and five had hundreds or thousands more waiting.
At 7 minutes 39,989 hosts were live, and one server that we looked at had 11,500 connections and was 80% busy. The harness had got no answer to its count of the hosts since 145 s, and so had not declared the plan.

**We took that silence for a collapse, and ended the run in the same step that showed the hosts live.** So the plan's time, calm, the rollout and the incident are not measured, and no answer was checked.
We did not run it again: servers that are 80% busy with samples alone would not have met the aims.

## What stands in the way

- **The backlog takes 30 to 70 s, and readers cost more for as long as it lasts.** The servers then have about one core idle each, an ack takes up to 0.9 s, and mends run at 26,000 to 60,000 a second.
  Giving the backlog the cores shortens it, and fails more dashboards. So the work of mends has to go, and not be ordered otherwise.
- **The rush takes 27 cores and their network 7,** so the loss of a server leaves little room. One-off queries over raw samples are 4 of those, and repairs for a limping region's stragglers most of another 6.
- **A fleet that is late as a whole** [gains little on the clock](what-a-drain-waits-for.md#a-whole-fleet-that-is-a-minute-late) while the rush lasts.
- **Collectors hold too many connections** when servers are slow, and we have no profile of what 40,000 cost once they are level.
