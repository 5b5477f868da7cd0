# Coming back from an outage

> Current. Draining a whole fleet's backlog after an outage.

After four minutes without servers, 40,000 collectors never caught up, because the servers spent their time refusing whole backlogs.
A collector that is behind now sends a small probe, and uploads its backlog, joined into a few batches, only when the shard has room.
Samples were then saved at over 5 times the live rate, and not 0.3 times.

**Problem.** After four minutes without servers, 40,000 collectors never caught up ([scale.md](../../runs/scale.md)). The servers refused seven batches for each
that they saved, and used half of their cores.

## Seeing it on one machine

2,000 real hosts with their dashboards and rules, and three servers pinned to a core each, is the whole fleet's load for each core. We killed all three for four minutes.
At first **it did not reproduce**: they drained, at 1.8 times the live rate. These cores were 21% busy in health, where the fleet's had been 46%. With a busy loop
sharing each core, the drain fell to 0.3 times, and the hosts fell further behind. All figures here are with that loop, from one run each.

| | before | after | after, with all 2,000 in one shard |
| --- | --- | --- | --- |
| scrapes saved, against the live rate | **0.3** | 5.2-5.8 | 3.2-4.2 |
| from the restart until the hosts are current | never | about 75 s | about 100 s |
| offered, MB/s; 1.1 in health | 21-30 | 3-6 | 2 |
| `busy` verdicts a second | 6,000-8,600 | 500, falling | 400, falling |
| a host's request, kB | 93, and the next spool segment waiting | 42 bytes; then 55 once | likewise |

The later runs had cheaper revisions in the shard, but ten minutes of history and not one, and every host under repair. In the last, backfill was given more of the core.
Neither had the narrowing door, below. The changes below went in together, so we cannot say how much each gave.

## What was wrong, and what was done

**Coming back cost more than staying up.** After two minutes a collector gave up its epoch, and its partials with it. It resent 48 batches, each with all its labels,
and each a revision if it had been declared absent. Then the servers summarized for it for 30 minutes. Now the epoch lasts 20 minutes, and batches that have never been sent are *joined*,
partials and all. A replay is dropped by its sequence number, with no look at raw samples. A spool that does have to be resent is joined too.
One case must not be joined: a sample under an earlier batch's seal would make that batch's partials pass for complete.

**Refusing cost more, the more was owed.** Every retry carried the whole backlog. Now a collector that is behind *knocks* with an empty batch, and a shard invites up to 32 at a time.

| other ways | why not |
| --- | --- |
| back off for much longer | the shard would have to stay deaf as long, and another server would not know to |
| the server names a time | it needs a rate, which varied a hundredfold in the failure. A knock finds the room when it is there |
| `Expect: 100-continue` | Go closes the connection after refusing. Nor would it pass through a relay |
| send less at a time | small pieces are what cost the shard most |

None of those was built. A knock needed no new format: to an older server it is a `Resend` of nothing.

**A host that had caught up was bulk still**, since a restarted server knows no habits and learns none in a crowd. So it fell behind again. A collector's request of up to 12 KiB is now always usual.

**The bulk window measured the wrong thing.** It halved whenever a record took 200 ms through the log, though bulk was not the cause, and sat at 8 KiB with cores idle. It now follows how long a copy takes over a record with bulk.

**Slow acks doubled the load.** A host hears nothing between its own requests, so any ack over a second looked like a frozen server, and got a copy. It now allows for its recent acks, up to 2 s more.
That leaves 5-15% of copies while acks take two seconds. After an outage it also goes straight back to a holder of its shard.

**Refusing anybody made a shard deaf.** Refusing a collector that is absent already no longer does, so a returning depot does not keep a dead host from being named.

Inserting into the queue is still linear. It was 7% of a server before, and is out of the profile now that backlogs wait in their collectors.

## The second collapse

With the hosts current, queries were no longer `stale`. The summaries were still being rebuilt, so every panel went to the exact path, which took the cores that backfill needed to end that.

| backfill gets | exact; backfill, of a server's time | summaries answer, after the restart |
| --- | --- | --- |
| the spare cores | 55%; 7% | not in 3.5 minutes |
| turns like bulk (one shard) | 60%; 2%, later 15% | 120 s on one server, 270 on the last |
| at least half, while exact queries wait | 54%; 7% | not in 4.3 minutes |
| that, and the exact path rests | 19%; 40% | **185 s** |

A turn is only a permission: Go has no priorities, and the exact path's goroutines were always runnable. So while there is backfill and over 40 recurring queries wait, that lane rests four times as long as each took.
Alerts and first-time queries do not. The p99 of acks fell from 2.3 s to about 1. The outages before the last two rows were 60 and 30 s. One core flatters the exact path's share, since it has two slots on five cores too.

## A third of the fleet returns

They were cut off for three minutes, and declared absent, so that every batch that they brought was a revision. The servers had six shards.

| | 32 guests always | as now |
| --- | --- | --- |
| until all were current | about 35 s | about 60 s, with a little more to bring |
| offered at most, MB/s | 5.0 | 2.7 |
| the other hosts' acks, in the worst 15 s: p50; p99 | 0.6; 4.2 s | 0.8; 2.7 s |

Six shards' guests were more than one core could serve in two seconds, so many came in vain. The door now narrows when they do, and a record's wait for its turn counts towards its cost.
No panel was refused but as `incomplete`. Still, **the others did not keep their speed**: their acks had taken 0.05 and 1 s. A server with one core has none to keep from bulk.
The median dashboard went from 14 ms to 73 in the drain's last 15 s, and to 323 with the fixed door. We have not measured this on more cores.

## The third collapse, and saying when a server is ready

With real dashboards' expressions, tens of thousands of views must be brought up to date. Every panel computed its own missing steps, and so took the cores from the job that computes them together.
A shard that is filling many views after a restart now refuses reads as `stale`, for at most three minutes, and fills on several cores. `/-/ready` used to mean that the log was replayed.
It now also waits for the summaries and for the producers' backlogs.

Each row is one run of `tools/scale` on separate machines, with TLS, and every server killed for three minutes. Times are from the restart. **The aim of 60 s is not met.**

| collectors | servers × cores | log replayed | ready | dashboards are back |
| --- | --- | --- | --- | --- |
| 10,000, before | 3 × 5 | | | half still failed at 125 s |
| 6,668 | 3 × 4 | 5 s | 55 s | by 64 s |
| 10,000 | 3 × 5 | 9-15 s | 57 s | by 65 s |
| 20,000 | 6 × 5 | 10-16 s | 101 s | by 108 s |

At 10,000, the backlogs were in after about 25 s, and the rest went to the summaries, much of it to matching views with producers again.

That run's check of 74 million samples found nothing. **The other two failed their audits**, because 5,262 and 6,101 collectors never delivered a few scrapes that their exporters had served.
Each machine ran 6,667 collectors on eight cores. In the smaller run it had no idle time, scrapes took up to 24 s against a timeout of 10, and every one of those hosts had reported `up` as 0.
The larger was gone before we could ask it. Neither lost an acknowledged sample or gave a wrong value. In the smaller, three answers withheld a host's group that the checker did not expect them to.
Two of those hosts had just failed a scrape, and the third had only scraped late.

## Looking for the whole fleet's collapse

On version 0.2, 40,000 hosts that pushed through gateways [had not recovered](../../runs/figures-before-0.4.md#an-outage-of-the-whole-cluster) four minutes after an outage. We looked for that on one machine, on `c75fbf4f`, and **did not find it**.

Six servers had a core each, for 3,200 hosts that pushed through a gateway, 240 dashboards in the corpus's shapes, and 1,600 rules. In calm they used 37% of those cores. From half a minute before the outage,
a busy loop on each left a server about three fifths, so that the calm load took 60% of what it could get. All six were killed for three minutes.
They were ready within 70 s of their restart, and the dashboards that failed add up to the outage and 59 s more. No checked answer was wrong, and the audit of 24 million samples found nothing.

That is one run, with 20 minutes of history and no TLS. No rush had left its views in the plan, as one had in the whole fleet, and a server of one core with five peers is not one of five cores with eleven. So the issue stays open.

## What is left

- After an outage of everything, no fleet-wide query is answered until the last host is back **and** the summaries are rebuilt. The second takes longer.
- A host that dies in that time is not named until the drain ends, and holds back its queries.
- A collector that is restarted, or out for over 20 minutes, still costs 30 minutes of repair. A whole fleet of them was not tried, nor were pushers, which do not knock.
- The fault suite's depots now keep their epochs, so only its restarted collectors, and `tools/sim`, resend a spool.
