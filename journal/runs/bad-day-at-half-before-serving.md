# The bad day at half the fleet, before the work on serving

> `7ea33814` and `45041b99` in turn: both fail the bad day, no checked answer is wrong, and the newer does worse under load.

No speed work was done between these commits, but [the rule for pairs](../decisions/pairs/turns.md), the gateway's HTTP stack and much else changed.
These runs are the baseline for the work on serving, and were to check that nothing got slower. **They do not show that.**
In calm the two cannot be told apart, but for 2% more memory. Over the day the newer took more cores, paged later and recovered later, or not at all.
The host also disturbed its runs more, so the size of the loss is not known.

## Method

On a quiet machine of 32 cores (virtual, AMD EPYC, 128 GiB), the two ran alternately, three times each, with no warm-up run. No run was dropped or repeated.

    ONE_URL=1 tools/bench/run bad-day.yaml vouch=bin/vouch,6,--shards=12,--memory=18GiB -- --scale 0.5 --senders 1000 --ruler --brief 0.98 --history 10m --duration 220s --connections 6000

Six servers, one gateway and the judge shared the cores, with a limit of 20,000 open files. Each commit was built with its own judge. The newer judge differs only in how it checks coverage, so the load is the same.
The largest region is dark from 20 to 140 s, undeclared dashboards open from 45 s, and a server dies at 142 s. No sender is a pair.

- *Calm* is the first 20 s. *All* processes are the servers and the gateway.
- A *failed* dashboard lacks a panel for any reason, even a rightful refusal as incomplete. The p99 counts one that failed without excuse as infinite.
- Recovery counts from 142 s, so *never* means not in the 78 s that were left.
- The *host's wait* is how long the machine's cores waited for their host, summed over a whole run of about 12,500 core-seconds. When in the run they waited is not known.

## Every run

The columns are in the order in which they ran. Old is `7ea33814`, and new is `45041b99`.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| the host's wait, s | 55 | 8 | 5 | **211** | 7 | 49 |
| panels refused as overloaded, of 765,900 | 94,763 | 86,779 | 79,726 | 144,962 | 71,199 | 89,116 |
| as incomplete | 8,806 | 9,202 | 9,341 | 7,908 | 9,343 | 9,230 |
| as unavailable | 367 | 49 | 43 | 299 | 132 | 172 |
| ad hoc queries refused as overloaded | 12,133 | 9,983 | 8,133 | 17,728 | 8,376 | 11,316 |
| dashboards that failed, of 42,233 or 42,234 | 15,866 | 15,048 | 14,176 | 21,708 | 14,143 | 15,820 |
| that failed, but not as incomplete | 11,805 | 10,779 | 9,595 | 18,976 | 9,599 | 12,369 |
| that were whole, but took 1 s or more | 1,088 | 1,004 | 804 | 1,394 | 862 | 1,845 |
| worst minute: p99 of those open all along, and of all | infinite | infinite | infinite | infinite | infinite | infinite |
| worst minute: failed or slow, of those open all along | 21% | 20% | 20% | 32% | 16% | 30% |
| worst minute: failed or slow, of all | 53% | 53% | 48% | 64% | 49% | 53% |
| stalest minute: the median dashboard was behind by, s | 35 | 30 | 15 | 40 | 15 | 45 |
| pages, p99 in s | 44.8 | 45.4 | 30.6 | 60.0 | 20.3 | 51.1 |
| recovered after, s | 55 | 52 | 23 | never | 30 | never |
| acks, p50 and p99 in ms | 51, 286 | 50, 392 | 47, 379 | 63, 402 | 46, 282 | 56, 611 |
| the slower of the two declarations took, s | 126 | 113 | 50 | 142 | 75 | 117 |
| calm: cores of all | 8.3 | 7.2 | 7.2 | 7.6 | 6.6 | 7.9 |
| calm: GiB of all | 12.0 | 12.3 | 12.2 | 12.4 | 12.2 | 12.6 |
| calm: a dashboard's p50 in ms, the mean of the two 10 s | 8.3 | 7.8 | 7.8 | 8.1 | 7.3 | 8.5 |
| calm: its p99 in ms, in the worse 10 s | 41 | 22 | 26 | 23 | 23 | 23 |
| mean: the servers' cores | 17.5 | 16.6 | 15.9 | 18.0 | 15.6 | 17.6 |
| mean: the gateway's cores | 1.91 | 2.61 | 2.05 | 2.25 | 1.97 | 2.65 |
| mean: the judge's cores | 3.1 | 3.1 | 3.1 | 2.9 | 3.1 | 3.1 |
| GiB of all: the mean of each 10 s's peak, and the highest | 19.1, 24.4 | 19.6, 25.8 | 19.5, 25.4 | 19.6, 25.3 | 19.1, 24.8 | 19.9, 25.8 |
| loading the history took, s | 77 | 58 | 60 | 60 | 52 | 54 |
| of 500 answers drawn at random: right, undecided | 500, 0 | 499, 1 | 497, 3 | 500, 0 | 500, 0 | 499, 1 |
| wrong answers | 0 | 0 | 0 | 0 | 0 | 0 |
| samples lost or doubled, of 3.1 to 3.3 million audited | 0 | 0 | 0 | 0 | 0 | 0 |
| pages lost or false, of 500 | 0 | 0 | 0 | 0 | 0 | 0 |

The audit reads one series of each host. Every scrape was acknowledged in the end.
In new 1, the judge found no excuse for one refusal as incomplete. In old 2, two ad hoc queries failed with HTTP 422. The reports were not kept, so neither was looked into.

Dashboards that failed without excuse, in each 10 s from 40 s on. None did before.

| from, s | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 | 160 | 170 | 180 | 190 | 200 | 210 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old 1 | 150 | 881 | 1212 | 1190 | 1124 | 1118 | 1059 | 787 | 407 | 102 | 1497 | 1420 | 547 | 185 | 119 | 7 | 0 | 0 |
| new 1 | 150 | 883 | 1194 | 1180 | 1098 | 1095 | 960 | 714 | 215 | 7 | 1377 | 1401 | 478 | 26 | 1 | 0 | 0 | 0 |
| old 2 | 150 | 880 | 1212 | 1137 | 1062 | 796 | 603 | 460 | 257 | 47 | 1182 | 1357 | 452 | 0 | 0 | 0 | 0 | 0 |
| new 2 | 150 | 884 | 1200 | 1227 | 1231 | 1205 | 1253 | 1095 | 1035 | 975 | 1602 | 1564 | 1385 | 1008 | 1171 | 952 | 676 | 363 |
| old 3 | 150 | 868 | 1201 | 1080 | 966 | 980 | 871 | 555 | 344 | 332 | 1087 | 1164 | 1 | 0 | 0 | 0 | 0 | 0 |
| new 3 | 150 | 879 | 1193 | 1182 | 1170 | 1099 | 1042 | 761 | 527 | 455 | 1248 | 1396 | 1249 | 9 | 6 | 3 | 0 | 0 |

## What differs

| median (range) | old | new | the ranges |
| --- | --- | --- | --- |
| the gateway's cores | 1.97 (1.91 to 2.05) | 2.61 (2.25 to 2.65) | are apart |
| pages, p99 in s | 30.6 (20.3 to 44.8) | 51.1 (45.4 to 60.0) | are just apart |
| acks, p99 in ms | 286 (282 to 379) | 402 (392 to 611) | are just apart |
| calm: GiB | 12.2 (12.0 to 12.2) | 12.4 (12.3 to 12.6) | are just apart |
| the servers' cores | 15.9 (15.6 to 17.5) | 17.6 (16.6 to 18.0) | overlap |
| recovered after, s | 30 (23 to 55) | never (52 to never) | overlap |
| panels refused as overloaded | 79,726 (71,199 to 94,763) | 89,116 (86,779 to 144,962) | overlap |
| dashboards that failed | 34% (33 to 38) | 37% (36 to 51) | overlap |
| calm: cores | 7.2 (6.6 to 8.3) | 7.6 (7.2 to 7.9) | overlap |

- **The gateway takes a third more cores.** This is the clearest difference, and it is as large in the run that the host left alone. Its HTTP stack is a suspect, but no profile was taken.
- **The host's wait explains some of the rest, and probably not all.** For each commit, the run with the longest wait refused most. But new 1 waited as little as old 2 and old 3, and paged after 45 s against 31 and 20, and recovered after 52 s against 23 and 30.
  New 3 waited as long as old 1 and refused fewer panels, yet paged later and never recovered.
- **Both fail in the same two waves:** the rush from 45 s, and then the backlog and the dead server from 140 s. No 10 s used more than 27 cores, beside about 3 for the judge.
- **There is no slack.** New 2 lost under 2% of its cores' time to the host, and was still failing dashboards at the end.

Three runs each, in a system that is overloaded, cannot size a difference whose ranges overlap. Pairs, separate machines and the whole fleet were not measured.
