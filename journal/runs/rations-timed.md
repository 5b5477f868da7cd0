# Rations, timed on a quiet machine

> The backlog no longer grows, but dashboards come back too late in half the runs, and the bad day's worst minute is worse.

An independent test ran the code before [rations](../decisions/queries/rations.md) (old) and with them (new), alternately, three times each. The new build did not yet favor the round after a backlog.
The machine had 32 virtual cores. Each run had six clusters side by side on disjoint cores, and was cut off at 402 s. The judge waited 20 s for last pages, so a missing one may only be late.
**The host disturbed both third runs,** and ten of 24 clusters with a gap left no report in time.

## A gap of 45 s

Three servers and a gateway share two cores, and the gateway is away from 45 to 90 s. A and B have 5,000 hosts, C 6,000 and D 6,800.
The criterion is that from 130 s after the fault 98% of dashboards are answered, and that every page comes.

| copy | run | calm, of 2 cores | thousands of scrapes owed, each 20 s, from the 80s (C, D: the 90s) | dashboards failed from 130 s after | recovered after, s | pages: median, slowest in s; missing | criterion |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | old 1 | 72% | 39 53 61 64 65 64 60 54 49 45 | all 1,239 | never | 96 of 125 missing | fails |
| B | old 1 | 73% | 39 52 59 58 58 56 54 47 44 43 | all | never | 98 missing | fails |
| A | new 1 | 66% | 39 40 25 2 2 1 2 1 1 1 | **150** | **145** | 61, 171; 0 | **fails** |
| B | new 1 | 66% | 39 44 23 1 2 1 1 1 1 1 | **118** | **143** | 60, 163; 0 | **fails** |
| A | old 2 | 65% | 39 50 49 47 49 48 49 46 42 41 | all | never | 98 missing | fails |
| B | old 2 | 65% | 39 44 44 45 43 42 36 35 30 25 | all | never | 86 missing | fails |
| A | new 2 | 63% | 39 31 8 3 2 1 1 1 1 1 | 0 | 108 | 49, 142; 0 | passes |
| B | new 2 | 64% | 39 36 16 2 2 1 1 1 1 1 | 0 | 119 | 50, 141; 0 | passes |
| A | old 3 | 71% | 39 51 57 64 73 85 96 100 98 93 | all | never | 107 missing | fails |
| B | old 3 | 71% | 39 50 51 56 67 77 89 91 90 84 | all | never | 108 missing | fails |
| A, B | new 3 | | no report | | | | |
| C | old 2 | 73% | 54 65 73 75 77 80 78 72 66 | all 1,207 | never | 126 of 150 missing | fails |
| C | new 2 | 70% | 55 55 36 21 4 4 1 2 2 | **1,169** | not in 170 | 99, 215; 0 | **fails** |
| D | old 2 | 77% | 63 78 87 93 100 103 105 109 | all 680 | never | 144 of 170 missing | fails |
| D | new 2 | 77% | 63 68 47 29 18 2 2 3 | **679** | not in 150 | **99 of 170 missing** | **fails** |
| C, D | 1 and 3, both builds | | no report | | | | |

No dashboard failed in calm. Calm's worst p99 of 10 s, in A and B, was 120 to 494 ms (old) and 100 to 443 (new). No page was false.
The audit ran in all six new reports and in two of the eight old ones, and found nothing lost or doubled. These scripts check no answers.

## New pods after that gap

The servers have `--memory 1664MiB`. 400 pods start 160 to 210 s after the gateway is back.

| | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
| --- | --- | --- | --- | --- | --- | --- |
| memory kept, about each 30 s: first, most, last, % | 33, 60, 60 | 32, 58, 46 | 32, 60, 60 | 32, 58, 44 | 34, 59, 59 | 31, 53, 53 |
| of 400 pods, got a 400 | 170 | 0 | 164 | 0 | 57, and 107 unfinished | 0 |
| were saved | 230 | 400 | 236 | 400 | 236 | 400 |

Resident memory was not printed. The new build's peak is close to where the old one refuses, and no pod was pushed at that peak.

## The bad day at a quarter of the fleet

On 16 cores with the judge: `ONE_URL=1 tools/bench/run bad-day.yaml vouch=bin/vouch,6,--shards=12,--memory=9GiB -- --scale 0.25 --senders 1000 --ruler --brief 0.98 --history 8m --duration 220s --connections 6000 --check 200 --check-time 15s`

| | old 1 | new 1 | old 2 | new 2 | old 3 (disturbed) | new 3 (disturbed) |
| --- | --- | --- | --- | --- | --- | --- |
| cores in calm, the first 20 s | 4.87 | 4.66 | 4.38 | 4.26 | 4.50 | 5.42 |
| p99 in calm, ms | 52 | 44 | 51 | 27 | 41 | 84 |
| dashboards failed without excuse, of 21,127 | 0 | 2 | 1 | 0 | 0 | **341** |
| with an excuse | 5,121 | 5,212 | 5,131 | 5,169 | 5,039 | 5,401 |
| panels refused as overloaded | 0 | 0 | 0 | 0 | 0 | **2,918** |
| ad hoc queries refused so | 447 | 357 | 14 | 303 | 296 | 2,040 |
| worst minute, open all along, ms | 194 | 295 | 163 | 288 | 1,108 | 671 |
| worst minute, all, ms | 917 | 1,138 | 384 | **3,554** | 3,480 | **fails** |
| p99 of all at 140 and at 150 s, ms | 1,878; 676 | 1,451; 1,763 | 663; 149 | **15,539; 6,516** | 988; 1,961 | **24,440; fails** |
| stalest minute, s | 12 | 11 | 10 | 10 | 15 | 13 |
| slowest page, s (every median was 5) | 25 | 16 | 25 | 12 | 17 | 25 |
| rules overdue, p99 in s | 13 | 13 | 13 | 14 | 14 | 14 |
| recovered after, s | 14 | 14 | 11 | 16 | never (slow to the end) | 34 |
| cores, and GiB | 8.7, 19 | 8.6, 20 | 8.3, 24 | 8.6, 20 | 8.6, 19 | 9.2, 18 |
| of 200 answers: right, undecided | 199, 1 | 199, 1 | 199, 1 | 199, 1 | 200, 0 | 200, 0 |

No answer was wrong, no sample lost or doubled, and none of 250 pages lost or false. No metric shows rations, so that they caused the slow seconds is an inference.

## Leads, from reading

The rations stay, since a cluster that never recovers is worse. None of these was run.

- **A quick drain may count as slow.** A pace takes two advancing batches of one producer, and without those a backlog is slow after 7.5 s. This may be the bad day's cost.
- A steady sender that is over 15 s behind is slow for ever, so a rush can ration a healthy fleet's readers.
- `up == 0` stands behind all other late rules. Those are charged for their waits for peers, and one frozen peer can hold their few workers.
- No server stands in for another while a rule of its own is rationed, even for punctual hosts.
- A new rule's history, and moves to the bucket, are rationed as people are.
- No metric shows the shares.
