# What a drain waits for

> The runs behind promises, collecting together, slow drains and the round of held views, and why a whole fleet that is late still recovers slowly.

**Every figure is one run.** Most had other changes too, and many lost cores to their machine's host. In those on one machine, no checked answer was wrong and no acknowledged sample was lost.

## What each change gains

| change | what shows it | what does not |
| --- | --- | --- |
| [Collecting together](../decisions/storage/collecting-together.md) | With the wider bound, the seven servers' collections in the whole fleet's drain ended within 2 s of each other, four times running | Their cost is the same, and the mean submit still doubles in them |
| [Shorter spacings](../decisions/replication/promises.md) and [slow drains](../decisions/completeness/slow-drains.md), with the first | The next table | They were not run apart |
| [Promises](../decisions/replication/promises.md) | At full size, the drain's mean submit between collections was 0.04 to 0.1 s, where it had been 0.11 to 0.2. That is with all of the above | `platform.yaml`, where it should gain most, was not run for this entry |
| [The round of held views](../decisions/summaries/catching-up.md#when-a-round-is-due) | Only the waits that led to it | It was never run by itself |

`bad-day.yaml` at a tenth, with six servers, the gateway and the judge on six cores, which the drain fills:

| | before | the first three |
| --- | --- | --- |
| loading 6 minutes of history | 49 s | 40 s |
| acks of pushes over 30 s old, p50 and p99 | 240 ms, 2.2 s | 213 ms, 1.8 s |
| scrapes owed at 130 s and at 180 s | 15,300 and 15,200 | 15,200 and 12,600 |
| dashboards that failed from 150 s, in each 10 s | 338 to 355 | 241 to 308 |

**With all of them, and the work on readers and on the opening, half the fleet on 32 quiet cores rode out the day** (`982d93df`). The backlog was in after under 20 s, and no dashboard failed without excuse.
Acks took 45 ms at the median and 228 at p99, and it had recovered 14 s after the last fault.

**So, nearly, did the whole fleet, on quiet machines and with gateways of eight cores** (`fed4ccb9`). The backlog was in after about 50 s, where it had taken 142, and meanwhile 270 to 490 queries a second were refused, of 8,400.
The gateways acknowledged 950 to 1,200 pushes a second. Six servers' mean submit was 0.05 to 0.23 s. The seventh's was up to 0.41, and a push needs them all.

**Three runs before that collapsed.** In each, a machine outside the servers was short of cores: the judge's lost up to 5.5 of 8 to its host in two, and a gateway was full in the third.
The gateways then held as few as 7 pushes of 360 queues while all senders fell behind. So those runs show a whole fleet that is late, and not how fast the dark region would drain.

## Wrong guesses

- **That convoys hold pushes back.** At full size 3 of a gateway's 64 draining queues waited for one, and on the platform none in the one dump that we have. They stay.
- **That the wait for other servers was the tail.** It was a third of the mean. The tail was collections, during which a server is slow for its own shards too.
- **That `pressed` could go.** It is how a gateway knows that a slow ack is the cluster's fault. Without it, a sender that is always late or far away would keep answers waiting for its whole address. We did not try it. Shedding goes by the cost of new steps, and was left as well.

## A whole fleet that is a minute late

This is the bad day at 8% with no server killed, and with 97% of the hosts cut off from 80 to 140 s. Four servers, the gateway and the judge shared six cores, of which the rush takes about four.

| build | scrapes owed at 130, 170 and 210 s | the rate of saving, to the live one | acks, p50 |
| --- | --- | --- | --- |
| `12611452` | 31,300; 26,300; 24,100 | 1.1 | 1.05 s |
| `982d93df`, with about 40% of the cores lost to the host at one look | 31,300; 38,300; 38,700 | 1.0, and 10 pages never came | 1.25 s |
| an earlier build with `ed5fbe5c`, which lost as much until 170 s | 31,400; 25,800; 16,100 | 1.5 | 1.05 s |

The rates are from 170 s on. Nearly all dashboards failed from 170 s in all three.
The last build has all long work and the gate give way while late records take over 300 ms on crowded cores. It is **not kept**: on [the bad day itself](the-last-large-runs.md#the-runs-before-it) it failed twice as many dashboards.

## A quarter of the fleet, 15 minutes behind

`backlog.yaml` at 8%, with 250 hosts a sender, ran on the same six cores, and **missed its target**. The scrapes owed fell from 131,000 to 77,000 in 110 s, with the cores full and acks of 1.2 s at the median.
Only 8 panels were refused as overloaded, and 21 timed out. But nearly every dashboard had a panel refused as incomplete, which counts as failed after the first minute.
A run before it shared the cores with tests by mistake. It drained as fast, refused 59 panels, and ended with 4,644 scrapes not yet acknowledged.

## What stands in the way

- **More lateness can still mean less throughput.** In the first of those runs, applying the logs had 22% of the servers' time, queries and rules 27%, summaries 11% and garbage 10%. Nothing gives the logs more while acks take a second, as the gate narrows only once a log is 3 s behind.
- **A late sample costs about three times what a punctual one does,** since its pieces are gathered only within a record. Convoys would mend that, but at acks of about a push's span they have two or three pushes of 16.
- **`backlog.yaml` needs acks of under 60 ms** to be in after a minute, with senders of 1,000 hosts. `blackout.yaml` was not run.
