# Timing 0.6

> 0.6 on a quiet machine, in calm and on the bad day, beside 0.5, the first version and VictoriaMetrics: every run.

Somebody who wrote none of the system made these runs, on 32 virtual cores (AMD EPYC, 128 GiB) that ran nothing else, with a limit of 20,000 open files. Each series had a fresh machine, and all systems in it had the newest judge.
No run was dropped or repeated, and there were no warm-up runs. Columns are in the order in which they ran. Cores and GiB are of all servers and the gateway, and GiB is the peak.
The *host's wait* is how long the machine's cores waited for their host, summed over a run. 0.5 is `7ea33814`.

## The whole fleet, on three servers and on twelve

The build was `46ae9285`, from before the last day's work. N is the number of servers, and M is 108 / N.

    ONE_URL=1 tools/bench/run fleet.yaml vouch=bin/vouch,N,--shards=8,--memory=MGiB -- --senders 1000 --ruler --brief 0.98 --history 8m --duration 60s --check 50

| servers | 3 | 12 | 3 | 12 | 3 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| the host's wait, s | 69 | 166 | 5 | 8 | 69 | 13 |
| loading the history, s | 160 | 153 | 90 | 173 | 89 | 153 |
| then the plan, and then the rules, s | 17, 45 | 15, 49 | 15, 48 | 14, 35 | 16, 73 | 15, 47 |
| cores | 11.4 | **28.8** | 10.6 | 16.8 | 12.0 | **29.2** |
| GiB | 29.7 | **65.3** | 38.4 | 37.1 | 43.6 | **67.3** |
| worst minute, ms | 35 | **fails** | 22 | 59 | 35 | **fails** |
| samples taken in time | 99.6% | **67%** | 99.5% | 99.6% | 99.6% | **74%** |
| acks, p50 in ms | 49 | 1,246 | 45 | 77 | 49 | 1,056 |
| pages, p99 in s | 3.7 | **42 not seen** | 3.3 | 5.3 | 3.7 | **16 not seen** |
| of 50 answers: right, undecided | 50, 0 | 49, 1 | 50, 0 | 50, 0 | 50, 0 | 49, 1 |

No answer was wrong, and no sample was lost or doubled. The two runs that failed began their minute with 175,000 scrapes owed, against 7,000 in the others. [scale-out.md](scale-out.md#twelve-servers) has the likely cause.

**Three servers peaked at 30 to 44 GiB, where [0.5 took 20 to 21](figures-of-0.5.md#the-fleet).** Those runs were not alternated with these, and had no `--memory`.
The machine's use of memory was highest while the rules loaded, and fell by 10 to 13 GiB within the next minute. So some of the peak is probably left from the start, with [rarer collections](../decisions/storage/rarer-collections.md). No longer run shows where it settles.

## Calm, beside 0.5, the first version and VictoriaMetrics

0.6 is `f02da917` here, from 20 minutes before the last change of code. The first version is `86b719d`, and VictoriaMetrics and vmalert are 1.151.0.
Time allowed only an eighth of the fleet, and **two systems ran at once, each with its judge on 16 of the cores.** Each met each other once, and the pairs of columns show who. No pair used more than 19 cores.

    ONE_URL=1 tools/bench/run fleet.yaml vouch=bin/vouch,3 -- --scale 0.125 --senders 1000 --ruler --brief 0.98 --history 8m --duration 90s --check 100

- The first version has no ruler, so its rules came as queries. They went to its servers, since with `ONE_URL` the judge never saw its plan become ready.
- VictoriaMetrics was one process with its default limits and one unsynced copy. vmalert recorded every recurring expression, 15 s behind, and dashboards and rules read the recorded series.
  It had a warm-up of 45 s, `--oracle self` and `--settle 3s`. Its recorded series had no past, so its graphs had fewer points than ours.

| | 0.6 | 0.5 | Victoria | first | Victoria | 0.6 | first | 0.5 | 0.6 | first | 0.5 | Victoria |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the pair, and its host's wait in s | a, 5 | a | b, 16 | b | c, 1 | c | d, 1 | d | e, 5 | e | f, 1 | f |
| cores | 2.08 | 2.13 | 8.84 | 9.16 | 7.44 | 1.82 | 7.83 | 1.97 | 1.96 | 8.55 | 1.92 | 7.55 |
| GiB | 3.02 | 2.80 | 3.25 | 13.81 | 3.04 | 2.97 | 13.37 | 2.91 | 3.04 | 13.26 | 2.86 | 2.94 |
| worst minute, ms | 16.4 | 14.6 | 59 | 32 | 34 | 10.3 | 25 | 11.8 | 12.0 | 28 | 10.3 | 26 |
| dashboards, p50 in ms | 4.2 | 4.1 | 4.4 | 4.2 | 3.2 | 4.0 | 3.5 | 4.0 | 4.3 | 3.8 | 4.0 | 3.3 |
| acks, p50 in ms | 23 | 23 | 5.3 | 79 | 4.5 | 23 | 66 | 23 | 23 | 73 | 23 | 4.6 |
| acks, p99 in ms | 45 | 44 | 32 | 1,243 | 19 | 43 | 894 | 48 | 46 | 1,356 | 45 | 21 |
| pages, p99 in s | 4.4 | 4.9 | | | | 4.3 | | 4.8 | 4.5 | | 4.8 | |
| of 2,250 dashboards, refused as incomplete | 16 | 15 | 0 | 15 | 0 | 16 | 17 | 16 | 15 | 14 | 16 | 0 |
| of 100 answers drawn at random, right | 100 | 100 | 34 | 98 | 29 | 100 | 97 | 100 | 100 | 99 | 100 | 30 |
| wrong certified answers, with the suspects | 0 | 0 | | **3** | | 0 | **4** | 0 | 0 | **3** | 0 | |

No sample was lost or doubled in any run. The workload cuts a depot off for 75 s, which is what the refusals are for.

- **In calm, 0.6 cannot be told from 0.5** in cores or latency. It takes 4% more memory, and pages 0.4 s sooner.
- The first version takes over four times the cores and the memory. Its wrong answers, of those drawn at random, were four undeclared absences and one wrong value. They were not traced; senders that split a scrape are the first suspect.
- VictoriaMetrics takes nearly four times the cores and as much memory. It acknowledges five times sooner, and its median dashboard was faster in two runs of three.
- **Its count of right answers is no count of wrong ones.** Of its 300, 65 had nothing recorded and could not be judged, 126 were `silently partial` and 16 differed otherwise.
  The judge holds a recorded point to Prometheus's engine, even with `--oracle self`, and calls any difference partial if a host in scope was late. VictoriaMetrics's `rate` differs by design, and we did not tell the two causes apart.

## VictoriaMetrics on the bad day

This was half the fleet, as below, with the judge of `b50c8d34`. A single process cannot lose a server, so that event was taken out. vmalert had a rule for each of 25,912 expressions from the start, also for the dashboards that open later.
The warm-up was 45 s. There was time for two runs, and they were not alternated with ours.

| | 1 | 2 |
| --- | --- | --- |
| the host's wait, s | 278 | 112 |
| cores, and GiB | 26.4, 30.0 | 27.3, 30.0 |
| samples taken in time | 100% | 100% |
| of 42,233 dashboards: failed, took 1 s or more, took less | 35,326; 6,907; 0 | 34,501; 7,732; 0 |
| failed in the first 20 s, which are calm | 1,191 | 0, with a p99 of 6 to 8 s |
| errors in vmalert's log | 3,236 | 3,756 |

**The machine was full before the incident began,** so this says that the load does not fit on 32 cores, and nothing of how VictoriaMetrics takes an incident that does fit. It never recovered.
Most failed queries were never sent, since the judge had too many in flight. The audit missed 5,364 and 4,444 samples. It ran without `--settle`, and VictoriaMetrics shows new samples late, so those are not known to be lost.

## The bad day at half the fleet

    ONE_URL=1 tools/bench/run bad-day.yaml vouch=bin/vouch,6,--shards=12,--memory=18GiB -- --scale 0.5 --senders 1000 --ruler --brief 0.98 --history 10m --duration 220s --connections 6000 --check 200 --check-time 15s

[The day](bad-day-at-half-before-serving.md#method) is that of before. One run of `982d93df` came first, to see whether the last day's changes helped. Its host's wait was 41 s.
No dashboard failed without excuse, and no panel was refused as overloaded. The worst minute was 267 ms for dashboards that were open all along, and 1,424 ms for all.
It recovered after 14 s, paged within 8.6 s at p99, and took 14.4 cores and 35.9 GiB. Of 200 answers, 198 were right and 2 undecided. Two ad hoc queries got a 422.

### In turn with 0.5

0.6 is `a92ec6f0` here, which lacks a few last lines in `internal/query`. **The first run of 0.5 left no report:** the host kept its cores waiting for 4,619 s, over a quarter of their time, and our limit of 520 s ended it. There was no time to repeat it, so 0.5 has two runs.

| | 0.5, 1 | 0.6, 1 | 0.5, 2 | 0.6, 2 | 0.5, 3 | 0.6, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the host's wait, s | **4,619** | **341** | **145** | 6 | 11 | 10 |
| dashboards that failed without excuse, of 42,233 | | **134** | 15,352 | 0 | 8,185 | 2 |
| that failed, also rightly as incomplete | | 10,551 | 18,603 | 10,025 | 13,888 | 9,894 |
| that were whole, but took 1 s or more | | 653 | 1,275 | 84 | 1,035 | 14 |
| worst minute of those open all along, ms | | **1,515** | fails | 219 | fails | 164 |
| worst minute of all, ms | | **21,640** | fails | 691 | fails | 485 |
| stalest minute: the median dashboard was behind by, s | | 15 | 30 | 12 | 15 | 12 |
| panels refused as overloaded | | 668 | 116,942 | 0 | 73,658 | 0 |
| as incomplete | | 12,060 | 7,960 | 11,586 | 9,532 | 11,430 |
| ad hoc queries refused as overloaded | | 2,972 | 14,556 | 974 | 7,460 | 500 |
| pages, p99 in s | | 9.5 | 45 | 7.7 | 27 | 8.7 |
| recovered after, s | | 23 | never | 13 | 21 | 12 |
| the slower declaration, s | | 8.1 | 125 | 8.8 | 29 | 8.0 |
| acks, p50 and p99 in ms | | 48, 741 | 53, 368 | 43, 175 | 46, 626 | 43, 203 |
| cores | | 14.9 | 19.7 | 13.8 | 17.9 | 13.8 |
| GiB | | 40.6 | 24.5 | 39.5 | 26.8 | 39.3 |
| of 200 answers: right, undecided | | 200, 0 | 199, 1 | 200, 0 | 199, 1 | 200, 0 |

No checked answer was wrong, no sample was lost or doubled, and no page was lost or false.

- **On a host that leaves it alone, 0.6 rides out this day.** Its last two runs met the aims for the worst minute, recovery and pages. Single 10 s did not: the dashboards that were open all along took 909 and 582 ms as the backlog began.
- **There is little slack.** The first run lost 3% of its cores' time to the host, at moments that we do not know, and failed 125 dashboards in 10 s of the backlog. That the host was the cause is likely, and not shown.
- **0.6 takes half as much memory again as 0.5,** and about a tenth more than [`5a1a45dd`](bad-day-at-half-after-serving.md) did.
- **Its calm first 20 s are slower:** a p99 of 29 to 53 ms, against 14 to 23. The calm runs on three servers do not show that, and it was not traced.
- A quarter of all dashboards still lack a panel, which is refused as incomplete while a region is dark or catching up. The judge's ledgers bear those refusals out.
- The first 422 of each run that printed one was a `quantile` over the whole fleet that would load too many samples.

These are the dashboards that failed without excuse in each 10 s, and the p99 of all in ms. `python3 tools/bench/plot_day.py` draws [them](bad-day.svg) from this page.

| run | from, s | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 | 160 | 170 | 180 | 190 | 200 | 210 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5 2 | failed | 0 | 0 | 0 | 0 | 150 | 861 | 1195 | 1182 | 1054 | 1089 | 1065 | 943 | 867 | 964 | 1572 | 1576 | 1127 | 713 | 563 | 379 | 45 | 7 |
| 0.5 3 | failed | 0 | 0 | 0 | 0 | 150 | 812 | 1195 | 1099 | 889 | 799 | 451 | 38 | 0 | 0 | 1145 | 1251 | 356 | 0 | 0 | 0 | 0 | 0 |
| 0.6 1 | failed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 1 | 0 | 5 | 125 | 1 | 0 | 0 | 0 | 0 | 1 |
| 0.6 2 | failed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 0.6 3 | failed | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| 0.5 2 | p99 | 15 | 23 | 18 | 32 | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | inf | 2012 |
| 0.5 3 | p99 | 14 | 18 | 23 | 38 | inf | inf | inf | inf | inf | inf | inf | inf | 218 | 44 | inf | inf | inf | 116 | 48 | 63 | 30 | 33 |
| 0.6 1 | p99 | 44 | 53 | 25 | 50 | 1511 | 2347 | 192 | 159 | 143 | 137 | 95 | 329 | 402 | 116 | 19782 | inf | 1681 | 84 | 90 | 48 | 42 | 43 |
| 0.6 2 | p99 | 42 | 35 | 27 | 47 | 1046 | 522 | 183 | 128 | 39 | 83 | 110 | 45 | 61 | 81 | 2596 | 431 | 68 | 45 | 50 | 43 | 44 | 48 |
| 0.6 3 | p99 | 29 | 40 | 36 | 55 | 913 | 461 | 208 | 130 | 52 | 93 | 59 | 54 | 151 | 124 | 593 | 862 | 133 | 44 | 36 | 48 | 38 | 41 |

## Not timed

The whole fleet on the last commit, or in turn with 0.5; twelve servers with fewer shards; Prometheus; and `tools/bench/cold` and `slos`, whose [last figures](figures-of-0.5.md) are older.
