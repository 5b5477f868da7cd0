# Timing 0.7

> 0.7 on a quiet machine, in calm and on queries that nothing was planned for, beside 0.6 and VictoriaMetrics: every run.

These ran on 32 virtual cores (AMD EPYC, 128 GiB) that ran nothing else, with a limit of 20,000 open files. 0.6 is `46ae9285`. 0.7 is `b262960c`, so **the release's last fixes were not timed.** Both had the judge and the scripts of `b262960c`.
The builds took turns. No run was dropped or repeated, and columns are in the order in which they ran. A run is the calm day and then the unplanned queries.
The *host's wait* is how long the machine's cores waited for their host, summed over a run. **The host disturbed the third run of each build,** at moments that we do not know.

**VictoriaMetrics and vmalert are 1.112.0,** from Debian 13's package (`1.112.0+ds1-2`). [0.6 was timed](timing-0.6.md) beside the newer 1.151.0, which was not to be had as a package, so its figures there and here are of different programs.

## Calm

This is an eighth of the fleet. Vouch and its judge had cores 0 to 15, while VictoriaMetrics, vmalert and their judge had 16 to 31. `fleet45.yaml` is `fleet.yaml` with a warm-up of 45 s.

    F="--scale 0.125 --senders 1000 --brief 0.98 --history 8m --duration 90s --check 100"
    ONE_URL=1 PORT=19090 taskset -c 0-15 tools/bench/run fleet.yaml vouch=VOUCH,3 -- $F --ruler &
    PORT=21090 taskset -c 16-31 tools/bench/run fleet45.yaml vmalert=VICTORIA,VMALERT -- $F --oracle self --settle 3s

Cores and GiB are of all of a system's processes, and GiB is the peak. VictoriaMetrics keeps one unsynced copy, and its recorded series had no past.

| Vouch | 0.6, 1 | 0.7, 1 | 0.6, 2 | 0.7, 2 | 0.6, 3 | 0.7, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the host's wait, s | 3 | 3 | 4 | 5 | **667** | **541** |
| cores | 2.11 | 2.05 | 1.92 | 2.06 | 1.98 | **2.49** |
| GiB | 3.03 | 3.04 | 3.03 | 3.12 | 3.06 | 2.98 |
| worst minute, ms | 15.2 | 10.6 | 11.3 | 9.9 | 11.0 | **48.3** |
| dashboards, p50 in ms | 4.4 | 4.0 | 4.0 | 4.0 | 4.2 | **8.6** |
| acks, p50 in ms | 23.8 | 11.6 | 22.7 | 11.9 | 23.1 | **18.0** |
| acks, p99 in ms | 50 | 28 | 45 | 27 | 45 | **61** |
| pages, p99 in s | 4.4 | 4.4 | 4.4 | 4.5 | 4.4 | 4.4 |
| of 2,250 dashboards, refused as incomplete | 16 | 16 | 16 | 16 | 16 | 16 |
| of 100 answers drawn at random, right | 100 | 100 | 100 | 100 | 100 | 100 |

No certified answer was wrong, no sample was lost or doubled, and no page was lost or false. The workload cuts a depot off for 75 s, which is what the refusals are for.

| VictoriaMetrics, at the same time as | 0.6, 1 | 0.7, 1 | 0.6, 2 | 0.7, 2 | 0.6, 3 | 0.7, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| cores | 7.49 | 7.51 | 6.42 | 7.33 | 6.83 | **9.60** |
| GiB | 3.20 | 3.15 | 3.11 | 3.13 | 2.97 | 3.33 |
| worst minute, ms | 29.5 | 31.8 | 31.4 | 25.5 | 30.0 | **66.9** |
| dashboards, p50 in ms | 3.6 | 3.5 | 3.2 | 3.3 | 3.4 | **6.8** |
| acks, p50 in ms | 4.8 | 4.6 | 4.2 | 4.5 | 4.5 | 6.4 |
| acks, p99 in ms | 18 | 20 | 17 | 17 | 18 | 34 |
| of 100 answers: right, nothing recorded | 40, 22 | 35, 17 | 34, 17 | 39, 19 | 28, 18 | 39, 21 |
| `silently partial`, differing otherwise | 33, 5 | 41, 7 | 46, 3 | 38, 4 | 51, 3 | 36, 4 |
| samples that the audit missed, of 520,000 | 20 | 0 | 0 | 12 | 0 | 0 |

None of its dashboards failed, and vmalert logged no error. Its count of right answers is [no count of wrong ones](timing-0.6.md#calm-beside-05-the-first-version-and-victoriametrics). It shows new samples late, so those that the audit missed are not known to be lost.

- **0.7 acknowledges in half the time of 0.6** in the two quiet runs. In cores, memory and dashboards it cannot be told from 0.6.
- Its third run was worse than any of 0.6 in cores and dashboards. VictoriaMetrics's dashboards took twice as long in the same minutes, so the host is the likely cause.
- VictoriaMetrics takes over three times the cores and about as much memory. It still acknowledges 2.5 times sooner, and its median dashboard was faster in all six runs.

## Queries that nothing was planned for

The method is [that of before](../decisions/queries/exact-columns.md#beside-victoriametrics), but **on 16 cores where that had three.** One server and VictoriaMetrics share them, hold the same samples, and are asked in turn.

    PORT=23090 taskset -c 0-15 tools/bench/unplanned/run fleet VICTORIA VOUCH &
    PORT=25090 taskset -c 16-31 tools/bench/unplanned/run teams VICTORIA VOUCH

Speeds are in times VictoriaMetrics's, as geometric means. The first of the three passes finds its caches cold, so the other two are the fairer.

| | 0.6, 1 | 0.7, 1 | 0.6, 2 | 0.7, 2 | 0.6, 3 | 0.7, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `fleet.txt`, first pass | 3.31 | 3.03 | 2.58 | 3.09 | 2.45 | 3.23 |
| later passes | 2.01, 1.92 | 1.88, 1.96 | 1.57, 1.46 | 2.03, 1.91 | 1.58, 1.51 | 2.09, 1.99 |
| of 21 queries, slower in those | 4, 4 | 4, 4 | 4, 4 | 4, 4 | 4, 4 | 4, 4 |
| `teams.txt`, first pass | 1.28 | 1.85 | 1.35 | 1.60 | 1.54 | 1.88 |
| later passes | 0.73, 0.79 | 0.95, 0.97 | 0.72, 0.68 | 0.96, 0.97 | 0.80, 0.81 | 1.02, 0.96 |
| of 15 queries, slower in those | 8, 7 | 5, 6 | 8, 8 | 7, 6 | 8, 7 | 6, 7 |

- **The aim of twice its speed, with no query slower, is still missed.**
- On `teams.txt`, 0.7 is above 0.6's range in every pass, and about level with VictoriaMetrics.
- On `fleet.txt`, **no gain is shown:** 0.7 lies within or just above 0.6's range, and the ratio moves more with VictoriaMetrics's times than with ours.
- Look-ups lose most. Those for series, accounts and label names take about 20 ms, against 1 to 5.
- Counts and sums agreed to 0.1%, but for `depot, topk` (up to 30%) and the teams' `fleet, sum` (2%). Both builds have those differences, as before, and they were not traced.

These are the medians of the last pass in ms, Vouch's before VictoriaMetrics's.

| `fleet.txt` | 0.6, 1 | 0.7, 1 | 0.6, 2 | 0.7, 2 | 0.6, 3 | 0.7, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| host, rates | 3.24 / 3.69 | 2.32 / 2.68 | 2.15 / 2.76 | 3.19 / 3.57 | 2.94 / 4.29 | 2.83 / 4.3 |
| host, p99 | 1.6 / 2.36 | 1.14 / 1.72 | 1.21 / 1.34 | 1.54 / 1.9 | 1.71 / 2.58 | 1.77 / 2.65 |
| host, instant | 1.01 / 1.74 | 0.64 / 1.34 | 0.79 / 1.17 | 0.92 / 1.69 | 1.02 / 1.2 | 0.83 / 1.82 |
| depot, sum | 6.05 / 11.3 | 4.25 / 8.36 | 4.64 / 6.32 | 6.17 / 10.8 | 7.07 / 9.31 | 6.07 / 12 |
| depot, quantile | 7.93 / 21.9 | 5.54 / 15.9 | 5.38 / 13 | 7.38 / 17.7 | 9.92 / 18.6 | 7.32 / 17.6 |
| depot, topk | 6.45 / 35.6 | 6.4 / 31.6 | 5.27 / 13 | 5.42 / 27.3 | 9.34 / 28 | 7.71 / 29.7 |
| depot, instant | 3.93 / 38.1 | 2.88 / 30.9 | 3.35 / 25.7 | 3.27 / 30.3 | 4.96 / 27.7 | 3.58 / 33.1 |
| service, p99 | 18.1 / 70.9 | 11.8 / 45.5 | 14.8 / 30.1 | 18.1 / 77.5 | 19.6 / 51.4 | 17.8 / 77.9 |
| service, gauge | 5.13 / 9.82 | 3.72 / 6.78 | 4.49 / 6.57 | 5.31 / 9.16 | 5.74 / 6.93 | 6.76 / 10.3 |
| service, ratio | 8.88 / 32.7 | 7.32 / 29.4 | 9.45 / 21.4 | 9.78 / 37.6 | 13.1 / 25.9 | 10.8 / 37.5 |
| service, mean | 7.1 / 3.64 | 6.13 / 3.61 | 7.02 / 2.84 | 6.87 / 3.47 | 9.39 / 3.96 | 8.4 / 3.32 |
| region, join | 21.3 / 55.6 | 14.3 / 36.2 | 20.9 / 31.4 | 18.3 / 48.4 | 23.4 / 41.4 | 19.3 / 52 |
| fleet, sum | 44.6 / 299 | 41.9 / 247 | 51 / 153 | 52.8 / 306 | 67 / 232 | 52.7 / 373 |
| fleet, quantile | 34.8 / 61.8 | 25.9 / 48 | 31.2 / 41.6 | 30.4 / 58.5 | 41.3 / 61.2 | 34.6 / 57.8 |
| fleet, instant topk | 13.8 / 93.2 | 14.2 / 99.4 | 14.7 / 75.9 | 15.7 / 104 | 18.8 / 100 | 19.4 / 105 |
| fleet, instant gauge | 10.8 / 76.2 | 11.4 / 62.8 | 13.4 / 47.5 | 10.4 / 68.2 | 14.6 / 52.4 | 14.9 / 69.2 |
| lookup, hosts | 6.52 / 11.2 | 5.76 / 11.6 | 7.12 / 16.6 | 7.18 / 13.4 | 6.26 / 16.4 | 8.03 / 25.9 |
| lookup, a depot's hosts | 3.29 / 1 | 3.44 / 0.77 | 3.45 / 0.96 | 3.69 / 1.05 | 4.03 / 1.25 | 3.83 / 1.11 |
| lookup, handlers | 6.85 / 76.7 | 5.85 / 77.5 | 6.05 / 75 | 6.82 / 77.4 | 7.56 / 73.6 | 7.11 / 98 |
| lookup, metric names | 3.79 / 0.75 | 3.34 / 0.63 | 3.67 / 0.67 | 3.79 / 0.95 | 3.81 / 0.88 | 4.3 / 1.16 |
| lookup, series | 22.4 / 1.1 | 22.8 / 1.49 | 21.4 / 1.12 | 21.7 / 1.24 | 20.8 / 1.39 | 20 / 1.74 |
| geometric mean | 7.5 / 14.4 | 6.1 / 12.0 | 6.8 / 10.0 | 7.4 / 14.1 | 8.8 / 13.3 | 8.1 / 16.0 |

| `teams.txt` | 0.6, 1 | 0.7, 1 | 0.6, 2 | 0.7, 2 | 0.6, 3 | 0.7, 3 |
| --- | --- | --- | --- | --- | --- | --- |
| host, sum | 1.57 / 1.78 | 1.23 / 1.7 | 1.9 / 1.81 | 1.48 / 1.75 | 1.75 / 2.12 | 1.23 / 2.04 |
| host, gauges | 1.23 / 1.55 | 1.28 / 1.05 | 1.32 / 1.49 | 1.01 / 1.49 | 1.55 / 1.89 | 1.4 / 1.6 |
| team, sum | 3.38 / 3.74 | 3.51 / 5.26 | 3.65 / 4.36 | 3.83 / 4.92 | 3.7 / 5.33 | 3.54 / 5.71 |
| team, p95 | 15.4 / 11.4 | 12.6 / 13.9 | 16.2 / 10.1 | 17.1 / 15.9 | 18.3 / 14.4 | 31.5 / 15.3 |
| team, topk | 4.77 / 11 | 5.8 / 16.8 | 6.3 / 10.6 | 6.44 / 22.6 | 8.42 / 13.2 | 5.64 / 16.3 |
| team, join | 9.5 / 22.4 | 6.88 / 24.4 | 9.24 / 20.9 | 11.6 / 30.7 | 10.8 / 25.7 | 11.4 / 35.2 |
| team, quantile | 5.1 / 3.42 | 4.76 / 3.97 | 5.72 / 3.21 | 5.7 / 3.43 | 5.73 / 4.37 | 6.38 / 3.96 |
| callee, ratio | 5.95 / 3.07 | 3.41 / 3.57 | 4.68 / 2.73 | 3.61 / 3.87 | 7.74 / 4.46 | 5.38 / 4.68 |
| stream, extreme | 6.6 / 1.76 | 2.12 / 1.73 | 7.05 / 1.5 | 2.59 / 2.12 | 8.07 / 2.74 | 3.39 / 2.69 |
| fleet, sum | 28.9 / 37 | 26.6 / 50.3 | 26.1 / 34.7 | 28.1 / 62.1 | 35.1 / 44.3 | 33.1 / 69.6 |
| fleet, instant topk | 23.5 / 41.1 | 22.9 / 55 | 27.2 / 37.2 | 26.5 / 58.5 | 34.3 / 48.5 | 27.6 / 65.4 |
| fleet, instant gauge | 18.9 / 36.8 | 12.7 / 31.6 | 19.8 / 30.9 | 18 / 39.9 | 23.1 / 40.1 | 16.6 / 45.1 |
| lookup, services | 3.78 / 1.15 | 3.35 / 0.88 | 4.03 / 1.02 | 3.61 / 0.87 | 4.72 / 1.33 | 4.08 / 1.12 |
| lookup, accounts | 17.4 / 2.58 | 21.6 / 1.84 | 20.9 / 2.39 | 21.8 / 2.16 | 12.1 / 2.74 | 20.9 / 2.16 |
| lookup, label names | 18.3 / 4.27 | 19.6 / 3.65 | 21.5 / 4.07 | 18.6 / 4.59 | 19.4 / 4.53 | 17.6 / 4.67 |
| geometric mean | 7.5 / 5.9 | 6.3 / 6.1 | 8.1 / 5.5 | 7.2 / 7.0 | 8.9 / 7.2 | 8.0 / 7.7 |

## The trial

One run of `c489d49d` came first, to try the commands, with all four parts at once. The host's wait was 29 s. The calm day lasted 20 s, and the queries began 5 s after the history, so it compares with nothing above.

- Vouch, on 6 cores, took 2.43 cores and 2.95 GiB, with a worst minute of 43 ms and a median ack of 16 ms. All 100 answers were right.
- VictoriaMetrics, on 10 cores that it filled, took 9.03 cores and 2.91 GiB, with 759 ms and 24 ms.
- On 8 cores each, `fleet.txt` gave 2.80, 1.65 and 1.52, and `teams.txt` 1.72, 0.93 and 0.94.

## Not timed

`day.txt`, Prometheus, and a VictoriaMetrics newer than 1.112.0.
