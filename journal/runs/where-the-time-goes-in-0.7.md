# Where the time goes in 0.7

> The whole fleet on two bad days, before and after the work on speed: the dark and the rush now hold, and the backlog still fails most dashboards.

## Method

[The questions](questions-of-0.7.md) came first. The machines, commands and limits are [those of before](where-the-bad-days-time-goes.md#method): eight servers of 8 cores, two gateways of 4 and the judge on 8, all virtual and 2 ms apart.
Their tunnels use their own cores, their hosts took 1 to 8 of the servers' 64, and processors differ between machines. Up to five such clusters ran side by side, and all runs together took about 650 core-hours. Two servers that lost three cores each to their host were replaced once.

*The bad day* is `bad-day.yaml`. *The storm* is what `storm.py` writes: thousands of shapes of query, a dark quarter from 45 s, a rush from 85 s, and its backlog at 195 s. `server-1` is killed 2 s into each backlog.
*Failed* leaves out dashboards that the judge excuses. A dead server's cores are in no table.

In no run with a verdict was a checked answer wrong, a sample lost or doubled, or a page lost or false. In some, the judge did not excuse up to nine refusals as `incomplete` for too few missing hosts. We did not trace those.

## The last runs

These are of `207415f8`, with 15 minutes of history and six minutes of each day. Later commits mend bugs, and were not timed.

| | aim | bad day 1 | 2 | 3 | storm 1 | 2 |
| --- | --- | --- | --- | --- | --- | --- |
| dashboards that failed, of 128,459 or 117,504 | none | **31,879** | **21,486** | **20,043** | **36,682** | **51,085** |
| of those, before the backlog | none | **2** | 0 | 0 | **27** | **248** |
| the worst 10 s of open ones before it, p99 in ms | 250 | **9,571** | **930** | **4,068** | **913** | **5,664** |
| the worst minute | 250 ms; 2 s for all | **fails** | **fails** | **fails** | **fails** | **fails** |
| the backlog was in after, to 10 s | | 70 | 60 | 70 | 65 | 85 |
| recovered after, s | 30 | **96** | **75** | **78** | **never** | **never** |
| pages: median; p99, s | 10 | 5.0; **13.7** | 5.1; **14.8** | 5.0; **16.1** | 3.7; **16.3** | 4.6; **60** |
| a dark quarter, in times the cores of calm | 1.3 | | | | 1.21 | 1.23 |
| the servers' mean cores; the largest's GiB | | 28; 12.1 | 27; 11.7 | 27; 11.2 | 30; 13.5 | 32; 13.5 |

The storms' dashboards stopped failing after about 120 and 160 s. The judge counts neither as recovered, since their last 10 s were not whole and quick. In the first, 69,000 scrapes were owed again at the very end, which we did not trace.

### The second bad day

| phase | took | the limit | times the limit |
| --- | --- | --- | --- |
| loading the history | 119 s | 11 s | 11 |
| calm | 17 server cores; an ack in 27 ms | 2.2; 6 ms | 8; 4.5 |
| the opening | up to 3.9 s at p99, and none failed | 0.5 s | 8 |
| the rush | 32 server cores | 4 | 8 |
| the backlog | 56 s | 2 s | 28 |

| dashboards | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 200 s |
| --- | --- | --- | --- | --- | --- | --- |
| failed, % | 0.0 | 0.0 | 0.0 | 0.0 | 68.5 | 25.8 |
| rightly incomplete, % | 0.0 | 2.2 | 33.1 | 35.3 | 5.9 | 0.0 |
| p50 in the worst 10 s, ms | 28.5 | 34.2 | 96.0 | 110 | fails | fails |
| p99 of those open all along, ms | 73.4 | 171 | 518 | 930 | fails | fails |
| p99 of all, ms | 73.4 | 171 | 3,949 | 2,720 | fails | fails |
| scrapes not yet acknowledged, thousands | 6.6 | 31.7 | 68.6 | 154 | 126 | 8.9 |

| all servers | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 200 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 17.0 | 19.2 | 34.5 | 32.4 | 39.4 | 30.8 |
| cores: the rest, mostly the network | 7.1 | 6.1 | 8.6 | 8.9 | 7.0 | 8.1 |
| cores: taken by the host | 3.3 | 3.5 | 1.5 | 2.0 | 2.3 | 2.7 |
| cores: idle, with a disk busy | 2.7 | 2.3 | 1.4 | 1.5 | 0.4 | 1.0 |
| cores: idle | 32.6 | 31.4 | 16.9 | 17.8 | 6.5 | 12.6 |
| MB/s sent | 76.5 | 85.8 | 203 | 272 | 143 | 170 |
| packets sent again, a second | 1.2 | 4.4 | 21.4 | 16.3 | 38.2 | 14.6 |
| MB/s written | 131 | 154 | 141 | 112 | 87.2 | 99.2 |
| a disk was busy, % | 24.0 | 21.4 | 16.9 | 18.1 | 9.5 | 15.2 |

| the servers' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 200 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 1.7 | 1.7 | 3.1 | 2.3 | 3.0 | 3.8 |
| summaries | 2.6 | 2.8 | 11.7 | 7.6 | 11.0 | 8.8 |
| rules | 1.0 | 2.0 | 1.4 | 1.4 | 3.1 | 1.8 |
| exact | 0.1 | 0.9 | 2.2 | 4.9 | 2.0 | 0.5 |
| queries | 1.9 | 2.4 | 5.1 | 5.2 | 5.8 | 4.0 |
| for peers | 0.9 | 0.7 | 2.6 | 1.7 | 4.1 | 3.1 |
| ingest | 3.4 | 3.5 | 3.2 | 3.2 | 5.7 | 3.5 |
| log | 1.9 | 1.9 | 1.4 | 1.6 | 1.0 | 1.3 |
| HTTP | 1.4 | 1.3 | 1.9 | 2.2 | 2.3 | 2.4 |
| waking | 1.6 | 1.4 | 1.1 | 1.6 | 0.8 | 1.3 |
| other | 0.5 | 0.7 | 0.8 | 0.6 | 0.5 | 0.5 |

| all gateways | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 200 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 2.6 | 2.3 | 2.8 | 2.9 | 3.3 | 3.2 |
| cores: the rest, mostly the network | 1.4 | 1.5 | 2.1 | 2.5 | 2.4 | 2.4 |
| cores: taken by the host | 0.4 | 0.1 | 0.3 | 0.3 | 0.4 | 0.3 |
| cores: idle | 3.5 | 4.0 | 2.8 | 2.2 | 1.9 | 2.1 |
| MB/s sent | 45.6 | 45.3 | 129 | 187 | 92.9 | 116 |
| packets sent again, a second | 0.2 | 0.0 | 10.4 | 55.1 | 30.8 | 9.7 |

| queries on a server that wait for | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 200 s |
| --- | --- | --- | --- | --- | --- | --- |
| another viewer | 0.0 | 0.0 | 2.0 | 0.9 | 409 | 481 |
| the gate | 0.0 | 0.0 | 0.1 | 0.0 | 361 | 313 |
| an exact slot | 0.0 | 0.0 | 0.0 | 4.6 | 16.5 | 0.0 |
| a peer | 0.9 | 0.0 | 1.2 | 2.9 | 107 | 117 |
| a lease | 6.0 | 4.7 | 19.3 | 16.3 | 47.2 | 34.3 |
| a step | 0.0 | 0.0 | 0.0 | 0.0 | 11.7 | 11.9 |
| a core | 0.5 | 0.2 | 2.8 | 11.7 | 60.2 | 107 |

| seconds until a server, to 5 s | half | 90% | the last | which was last |
| --- | --- | --- | --- | --- |
| had built the plan | 45 | 45 | 45 | server-3 |
| stopped refusing the rush, from 45 s | 0 | 36 | 41 | server-2 |
| took no more samples than in calm, from 140 s | 56 | 56 | 56 | server-3 |
| stopped refusing, from 140 s | 76 | 81 | 81 | server-2 |

### The first storm

| dashboards | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 260 s |
| --- | --- | --- | --- | --- | --- | --- |
| failed, % | 0.0 | 0.0 | 0.2 | 0.0 | 87.7 | 62.3 |
| rightly incomplete, % | 0.1 | 51.6 | 66.1 | 61.8 | 6.8 | 0.0 |
| p50 in the worst 10 s, ms | 29.4 | 27.2 | 75.4 | 64.0 | fails | fails |
| p99 of those open all along, ms | 110 | 400 | 596 | 913 | fails | fails |
| p99 of all, ms | 110 | 400 | 6,287 | 1,118 | fails | fails |
| scrapes not yet acknowledged, thousands | 6.9 | 67.5 | 150 | 251 | 258 | 8.6 |

| all servers | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 260 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 18.7 | 22.4 | 29.6 | 26.9 | 40.9 | 36.1 |
| cores: the rest, mostly the network | 7.4 | 7.0 | 7.9 | 7.2 | 7.7 | 6.9 |
| cores: taken by the host | 0.6 | 1.3 | 1.5 | 1.6 | 1.1 | 1.3 |
| cores: idle, with a disk busy | 2.4 | 2.3 | 1.8 | 2.0 | 0.4 | 0.8 |
| cores: idle | 33.4 | 29.6 | 22.0 | 24.9 | 5.6 | 10.5 |
| MB/s sent | 133 | 144 | 215 | 242 | 123 | 229 |
| packets sent again, a second | 1.3 | 5.1 | 10.0 | 10.2 | 42.5 | 37.3 |
| MB/s written | 135 | 152 | 119 | 125 | 96.8 | 96.7 |
| a disk was busy, % | 20.3 | 21.1 | 18.4 | 19.2 | 7.9 | 11.3 |

| the servers' cores, by work | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 260 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 1.8 | 3.2 | 2.3 | 2.9 | 3.1 | 3.4 |
| summaries | 3.1 | 2.7 | 9.7 | 6.0 | 14.6 | 13.3 |
| rules | 1.0 | 2.2 | 1.0 | 1.3 | 3.3 | 1.0 |
| exact | 0.2 | 0.7 | 3.9 | 3.2 | 0.9 | 0.6 |
| queries | 2.3 | 3.8 | 4.6 | 4.7 | 3.6 | 4.6 |
| for peers | 1.0 | 0.8 | 1.1 | 0.9 | 4.4 | 5.9 |
| ingest | 3.6 | 3.5 | 2.6 | 2.7 | 7.3 | 3.0 |
| log | 2.1 | 1.9 | 1.5 | 1.6 | 0.9 | 1.0 |
| HTTP | 1.5 | 1.4 | 1.3 | 1.6 | 1.7 | 2.0 |
| waking | 1.6 | 1.5 | 1.2 | 1.4 | 0.6 | 0.8 |
| other | 0.6 | 0.7 | 0.5 | 0.6 | 0.5 | 0.6 |

| all gateways | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 260 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 2.5 | 2.4 | 2.7 | 2.9 | 3.3 | 3.0 |
| cores: the rest, mostly the network | 1.9 | 1.9 | 2.3 | 2.4 | 2.4 | 2.5 |
| cores: taken by the host | 0.1 | 0.1 | 0.1 | 0.2 | 0.3 | 0.3 |
| cores: idle | 3.5 | 3.5 | 2.8 | 2.4 | 1.9 | 2.3 |
| MB/s sent | 89.5 | 97.1 | 171 | 196 | 59.2 | 142 |
| packets sent again, a second | 0.7 | 0.9 | 73.7 | 83.3 | 28.6 | 64.2 |

| queries on a server that wait for | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 260 s |
| --- | --- | --- | --- | --- | --- | --- |
| another viewer | 0.0 | 0.0 | 2.0 | 0.0 | 1,034 | 546 |
| the gate | 0.0 | 0.0 | 0.0 | 0.0 | 542 | 323 |
| an exact slot | 0.0 | 0.0 | 1.8 | 0.8 | 14.5 | 0.8 |
| a peer | 0.6 | 0.0 | 2.2 | 0.7 | 83.6 | 134 |
| a lease | 4.2 | 5.3 | 8.9 | 9.0 | 54.8 | 29.7 |
| a step | 0.0 | 0.0 | 0.0 | 0.0 | 4.6 | 11.1 |
| a core | 0.3 | 0.1 | 8.2 | 5.4 | 72.3 | 78.0 |

| seconds until a server, to 5 s | half | 90% | the last | which was last |
| --- | --- | --- | --- | --- |
| had built the plan | 45 | 45 | 45 | server-4 |
| stopped refusing the rush, from 85 s | 0 | 33 | 33 | server-6 |
| took no more samples than in calm, from 195 s | 58 | 58 | 59 | server-6 |
| stopped refusing, from 195 s | 118 | 118 | 118 | server-7 |

**In the backlog the machines are busy, and there is no tail.** All servers end within a few seconds, since every push and every undeclared panel needs them all.

## Before: `161b76cd`

The judge of that commit gave no verdict on either day: one was stopped after five minutes, and the other had ended without a word. So these have only the machines' own figures. The history was of 10 minutes.

### The bad day

| all servers | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 17.2 | 19.1 | 38.2 | 33.5 | 35.0 | 37.3 |
| cores: the rest, mostly the network | 5.9 | 3.8 | 7.1 | 8.1 | 6.4 | 6.5 |
| cores: taken by the host | 2.9 | 6.7 | 2.0 | 3.5 | 1.9 | 2.0 |
| cores: idle, with a disk busy | 2.0 | 1.9 | 0.9 | 1.1 | 0.8 | 0.6 |
| cores: idle | 34.8 | 31.3 | 15.1 | 16.9 | 11.5 | 9.1 |
| MB/s sent | 69.1 | 74.1 | 169 | 230 | 144 | 93.4 |
| packets sent again, a second | 8.4 | 14.0 | 847 | 432 | 439 | 137 |
| MB/s written | 173 | 99.2 | 90.3 | 95.6 | 85.5 | 92.5 |
| a disk was busy, % | 17.3 | 19.6 | 12.1 | 15.1 | 11.5 | 10.6 |

| the servers' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 2.1 | 1.5 | 2.3 | 3.2 | 3.6 | 2.9 |
| summaries | 1.6 | 2.9 | 13.3 | 7.6 | 7.8 | 7.9 |
| rules | 1.2 | 2.2 | 2.6 | 2.0 | 2.5 | 3.4 |
| exact | 0.2 | 0.6 | 2.4 | 3.9 | 1.7 | 0.6 |
| queries | 1.8 | 3.1 | 7.1 | 6.1 | 6.2 | 6.0 |
| for peers | 0.9 | 0.7 | 2.8 | 2.0 | 3.8 | 5.1 |
| ingest | 4.4 | 3.0 | 2.8 | 3.3 | 4.7 | 6.7 |
| log | 1.4 | 1.6 | 1.2 | 1.2 | 0.9 | 1.0 |
| HTTP | 1.5 | 1.3 | 2.1 | 2.3 | 2.2 | 2.1 |
| waking | 1.4 | 1.5 | 1.1 | 1.4 | 1.0 | 0.9 |
| other | 0.9 | 0.6 | 0.6 | 0.5 | 0.5 | 0.6 |

| queries on a server that wait for | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| another viewer | 0.0 | 0.0 | 34.3 | 4.0 | 351 | 831 |
| the gate | 0.0 | 0.0 | 1.6 | 1.4 | 442 | 769 |
| an exact slot | 0.0 | 0.0 | 2.8 | 11.5 | 11.4 | 0.0 |
| a peer | 0.4 | 0.3 | 16.4 | 8.7 | 92.9 | 81.4 |
| a lease | 5.5 | 8.9 | 51.5 | 41.0 | 34.6 | 92.2 |
| a step | 0.0 | 0.0 | 0.0 | 0.1 | 3.4 | 6.2 |
| a core | 0.2 | 0.2 | 267 | 30.4 | 44.8 | 104 |

| seconds until a server, to 5 s | half | 90% | the last | which was last |
| --- | --- | --- | --- | --- |
| had built the plan | 70 | 75 | 75 | server-5 |
| stopped refusing the rush, from 45 s | 82 | 87 | 87 | server-0 |
| took no more samples than in calm, from 140 s | 102 | 102 | 102 | server-6 |
| stopped refusing, from 140 s | 127 | 127 | 142 | server-4 |

### The storm

| all servers | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 240 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 27.4 | 22.4 | 40.2 | 37.3 | 34.6 | 32.2 |
| cores: the rest, mostly the network | 4.2 | 6.3 | 6.3 | 6.5 | 5.1 | 5.0 |
| cores: taken by the host | 7.6 | 9.6 | 6.1 | 6.1 | 5.6 | 6.2 |
| cores: idle, with a disk busy | 1.4 | 1.8 | 0.8 | 1.0 | 0.6 | 0.8 |
| cores: idle | 22.4 | 23.6 | 10.0 | 12.6 | 9.6 | 11.5 |
| MB/s sent | 134 | 120 | 190 | 225 | 105 | 60.9 |
| packets sent again, a second | 59.6 | 43.9 | 289 | 290 | 169 | 30.7 |
| MB/s written | 105 | 122 | 86.6 | 101 | 75.5 | 88.5 |
| a disk was busy, % | 17.4 | 20.9 | 15.3 | 16.2 | 11.8 | 13.3 |

| the servers' cores, by work | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 240 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 3.1 | 2.8 | 3.1 | 3.7 | 4.2 | 4.2 |
| summaries | 5.6 | 5.3 | 12.0 | 7.5 | 9.8 | 6.0 |
| rules | 2.1 | 1.8 | 3.7 | 2.4 | 2.2 | 4.2 |
| exact | 0.5 | 0.6 | 4.0 | 9.0 | 1.4 | 0.6 |
| queries | 6.2 | 4.1 | 9.1 | 7.0 | 4.7 | 1.2 |
| for peers | 1.8 | 0.7 | 1.6 | 1.0 | 3.5 | 3.7 |
| ingest | 3.3 | 2.9 | 2.6 | 2.4 | 5.0 | 8.3 |
| log | 1.2 | 1.3 | 0.9 | 1.0 | 0.8 | 0.9 |
| HTTP | 1.6 | 1.2 | 1.8 | 1.8 | 1.6 | 1.5 |
| waking | 1.3 | 1.0 | 0.8 | 1.0 | 0.8 | 0.8 |
| other | 0.6 | 0.6 | 0.6 | 0.5 | 0.5 | 0.8 |

| queries on a server that wait for | calm, -10 s | dark, 60 s | opening, 85 s | rush, 135 s | backlog, 195 s | after, 240 s |
| --- | --- | --- | --- | --- | --- | --- |
| another viewer | 2.0 | 0.3 | 62.9 | 44.1 | 946 | 1,405 |
| the gate | 8.4 | 0.1 | 4.3 | 2.8 | 602 | 753 |
| an exact slot | 0.0 | 0.0 | 12.6 | 15.5 | 7.5 | 0.0 |
| a peer | 2.7 | 0.2 | 15.2 | 23.2 | 13.3 | 1.2 |
| a lease | 7.4 | 15.1 | 37.9 | 35.7 | 38.0 | 42.2 |
| a step | 0.0 | 0.0 | 0.0 | 0.1 | 2.7 | 2.7 |
| a core | 1.1 | 8.8 | 179 | 47.6 | 66.1 | 26.7 |

| seconds until a server, to 5 s | half | 90% | the last | which was last |
| --- | --- | --- | --- | --- |
| had built the plan | 125 | 125 | 125 | server-6 |
| stopped refusing the rush, from 85 s | never | never | never | server-7 |
| took no more samples than in calm, from 195 s | 128 | 129 | 129 | server-6 |
| stopped refusing, from 195 s | 133 | 138 | 138 | server-3 |

## On the way

Each is one run with 10 minutes of history, cut off at 240 to 300 s, and each build has several changes. **Like runs differ severalfold, so no row shows what one change gains.** The decisions have each change's own timing.

| build | new in it | bad day: failed; before the backlog; recovered, s | storm: failed; before the backlog; pages at p99, s |
| --- | --- | --- | --- |
| `8c57a4c6` | [quick acks](../decisions/ingest/quick-acks.md) | | 37,912; 959; 60 |
| `0b32832a` | [matching producers](../decisions/completeness/matching-producers.md), [rules](../decisions/alerts/rules-under-absence.md), [no ration beside idle cores](../decisions/queries/rations-and-idle-cores.md) | 23,954; 158; 103 | 44,221; 6,325; 75, on the two slow machines |
| `08ee900e` | [reading the roster](../decisions/completeness/reading-the-roster.md), cheaper first loads | 2,414; 2; never, for one slow 10 s at the end | |
| `12ae4587` | [finding series](../decisions/storage/finding-series.md), [looking less](../decisions/summaries/looking-in-a-backlog.md) | | 36,181; 32; 45 |
| `11bbe2ea` | [footprints](../decisions/completeness/footprints.md), [the gateway's pool](../decisions/queries/a-gateway-in-a-rush.md) | 17,831; 2; 85 | 36,579; 62; 45 |
| `b262960c` | [the sprint](../decisions/queries/rations-and-idle-cores.md#the-sprint) | 9,786; 2; 67 | 36,820; 313; 14 |
| `13b5d5ab` | [held steps' turns](../decisions/queries/builds-have-their-own-turns.md) | 4,784; [1,404](../bugs/fixed/queries/viewers-of-a-new-panel-read-raw-samples-in-turn.md); 54 | 34,470; 308; 15 |

The last runs failed more than the last row, so four more bad days asked why. They were cut off at 240 s, and 0.6's at 300 s.

| build | history | failed | before the backlog | recovered after, s | pages at p99, s |
| --- | --- | --- | --- | --- | --- |
| `13b5d5ab` again, on the third run's machines | 15 minutes | 13,094 | 2 | never | 14 |
| `bd9cc68a` without the sprint, on the first run's | 15 | 24,765 | 871 | 89 | 20 |
| the same, on the second run's | 15 | 38,950 | 4,563 | never | 37 |
| 0.6, `46ae9285` | 10 | 67,641 of 110,859 | 8,680 | never | 120 |

So the sprint is not the cause, and it stays. One build gave 4,784 and 13,094, on other machines and with more history. **That the later fixes cost something is not ruled out.** We did not fetch the machines' records of the first three, and do not know why two failed before the backlog.

## Calm

`fleet.yaml` ran for 120 s with 10 minutes of history. Three clusters each ran the three builds, in another order. 0.7 is `a80063dc`, 0.6 is `46ae9285` and 0.5 is `7ea33814`.
One run of 0.6 took over five minutes to build its plan and load its rules, and was cut off. A fourth cluster repeated it, and is the last figure in each of its cells.

| | aim | 0.7 | 0.6 | 0.5 |
| --- | --- | --- | --- | --- |
| median ack, ms | 12 | **27; 32; 31** | 74; 70; 75 | 78; 93; 69 |
| the servers' cores | those of 0.6 | **15.6; 16.0; 16.6** | 15.3; 14.7; 15.9 | 17.9; 18.7; 16.9 |
| their machines' other cores, mostly tunnels | | 6.5; 6.7; 7.0 | 5.7; 5.5; 5.7 | 5.6; 5.4; 5.9 |
| the gateways' cores | | 2.4; 2.6; 2.5 | 2.5; 2.5; 2.7 | 2.3; 2.2; 2.3 |
| the servers' GiB | 1.25 times 0.5's, so 36 | **38.7; 38.6;** 34.8 | 36.4; 36.3; 40.7 | 29.2; 28.8; 29.2 |
| worst minute, ms | | 56; 91; 80 | 104; 83; 222 | 199; 443; 201 |
| loading the history, s | | 187; 134; 102 | 159; 179; 191 | 158; 164; 156 |

## A dead gateway, and a power cut

Each build had one run of `fleet.yaml`, with a gateway dead for two minutes and then all servers without power for 60 to 70 s.

| | aim | `8c57a4c6` | `12ae4587` | `13b5d5ab` |
| --- | --- | --- | --- | --- |
| pushes refused while the gateway was dead | none after 10 s | **5,400** | 0 | 0 |
| dashboards that failed meanwhile | | 15,600 | 0 | 0 |
| its share of pushes 20 s and 60 s after its return | even | **0; 0** | 35%; 45% | 40%; 47% |
| the first ack after the servers' start, s | | 21 | 21 | 11 |
| pushes a second in the drain, where 750 is live | | 1,150 | 2,000 | 2,500 |
| every dashboard was whole after, s | 45 | **over 140** | **85** | **54** |

The judge's balancer has no health check, so about 30 pushes a second first tried the dead address. A [later fix](../decisions/ingest/sharing-senders.md) changed when connections are closed, and was not run so.

## Twelve servers

`13b5d5ab` ran `fleet.yaml` for 180 s on twelve servers of 8 cores with 24 shards. It started and held: no dashboard failed without excuse, the worst minute was 281 ms and an ack took 45 ms, on 20.3 cores and 47 GiB.
That is half as many cores again as the target has, and not the one machine on which twelve had failed.

## 40,000 collectors

`tools/scale` ran `a80063dc` on 15 servers of 4 cores with 30 shards and no TLS, with 5 minutes of history. **It serves, badly.**

| | |
| --- | --- |
| the start | The hosts were in after 429 s, and [the watermark stood still](../bugs/fixed/completeness/recurring-pauses-hold-the-watermark.md) for most of that. The plan took 275 s more |
| calm | **21% of dashboards failed,** mostly as overloaded. The others took 854 ms at the median, and an ack 364 ms. The servers took 39 cores of 60, and their machines 52 |
| a rollout at 60 s, and 1,000 collectors restarted at 150 s | **From 212 s to the end, 78 to 97% failed.** The new plan never became ready |
| partials that came from collectors | **none,** so the servers summarized every host. That is not traced |
| checked | No value of 595 answers was wrong. The audit of 2,000 hosts found no acknowledged sample lost or doubled |

The harness reported 558 broken promises, of three kinds.

- Two are the plan that never became ready.
- In 451 answers a group is withheld while the history was loading. The two hosts that we looked at are named as having gaps of 78 and 369 s there, and have every sample in the part that we read. So they are named needlessly. We did not trace it.
- 105 of the restarted collectors never delivered one scrape. In the three logs that we read it was the last before the kill, and had no ack. The harness allows that within 15 s of the next start, and those starts came later.

## What stands in the way

- **Nothing gives an ack a core before a reader.** A trace of one server in the storm's backlog had 13 of Go's 16 threads running on 8 cores. Each wake-up waited 3 to 8 ms for one, where calm has 0.03, and a submit has about twenty.
  So an ack takes about 200 ms, the region gains 400 to 600 pushes a second, and its backlog lasts a minute. With no readers the same cluster saves 2,500.
- **Readers become dear about 20 s into a backlog,** and mends then take over a core of each server. A backlog that was in by then would need acks of 130 ms.
- **Refusing readers does not free the cores.** Rounds, rules and their mends take what people give up, and acks stay at 200 ms. [The sprint](../decisions/queries/rations-and-idle-cores.md#the-sprint) has that.
- **A calm ack waits for the slowest of eight servers.** Each takes about 10 ms for a submit, and [the floor is 10 ms](../decisions/ingest/quick-acks.md#what-stands-in-the-way) and not 6.
- **A power cut's backlog comes at 3.3 times the live rate,** where 45 s would take about 4.5.

Not tried: bounding how many readers may be runnable, also after they have waited for a peer; several appends under way for one shard; and profile-guided builds.

**A wrong guess:** that 14 to 20 cores idled in the backlog. Eight of those were the dead server's, which `where.py` now leaves out.
