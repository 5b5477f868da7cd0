# The final check

Made by someone who had written none of the code, on clean copies of two commits. Each check ran once on each, side by side on one
32-core machine (load average up to 51). `ef4647a` was meant to be the last. `364fca8` has the fix for what it showed.

| check | `ef4647a` | `364fca8` |
| --- | --- | --- |
| `tools/faults`, 28 scenarios | 26 passed. **`stragglers` failed** (1), and **`full-disk` got no verdict** (2) | 27 passed. **`stragglers` failed** in another way (3) |
| `faults seeded` | 12 of 12 caught | three that `values` must catch, with the checker of `9c4112e`: all caught |
| `tools/sim`, 10,000 seeds | passed | passed |
| 100,000 expressions against Prometheus's engine | passed; 17 answers differ where the engine differs from itself | passed; 14 such |
| `tools/alerts -long`, with a real Alertmanager | 7 of 7 passed | 7 of 7 passed |
| the judge, 800 hosts, queries declared | 0 wrong of 1,000 checked, 0 samples lost or doubled, 99.8% from summaries, dashboards' p99 19 ms, 1.18 cores | 0 wrong, 0 lost or doubled, 99.9%, 21 ms, 1.20 cores |
| the same, learned in a warm-up of 3 minutes | 0 wrong of 1,000, 0 lost or doubled, 99.8%, 12 ms, 1.34 cores. The warm-up's first query was refused as overloaded | not run |
| 20,000 rules, after the rest had ended | not run | 120,000 of 120,000 steps decided in each phase. p99 under 0.75 s at rest and in the flood, under 5 s as a server is killed |

## What failed

1. **A pusher that stopped in mid-scrape was not missed in half of its groups**: `withheld`, 5 answers. A bug, fixed in `364fca8`
   with a test that failed before ([bugs.md](bugs.md)).
2. **The checker did not finish `full-disk`.** It listed every combination of writes in flight before it tried the first, and was
   stopped after six minutes, at over 5 GB. Since `9c4112e` it tries the same combinations one at a time. The same record then passed
   in 3 s. Nobody else has read that change yet.
3. **Open: `stragglers` still fails `withheld`**, in 16 answers. A frozen host was woken and frozen again within a millisecond. It took
   no scrape for 16 s, and then one that was not saved until later. Steps inside those 16 s were shown at `min_coverage=1`, with the host named as
   absent, and later ones were withheld. It seems to have sent a seal without samples as it woke, which the record cannot show.
   Vouch holds an absent producer complete up to its seal, and the check only up to `through`, its newest sample. No value was wrong and
   no sample lacking, so the check may be too strict; but a client cannot see a seal. Neither was changed, and the run was not repeated.

## Passed, but worth knowing

- With one server lost, an ack took at most 7.7 s on the first commit, against the 10 s promised.
- In `write-storm` a healthy producer waited 28.5 s for an ack, and the watermark was 34 s old at p99. Nothing is fair between producers.
- With every disk full for 20 s, acks waited 29 s, and 79% of recurring questions were answered from summaries.
- The suite's fleet is 15 producers, and the judge's 800: stragglers among 5,000 were not part of this check. Nor was the
  ten-minute backfill (`-long`), or power loss, last tried at `e736226` ([real-machines.md](real-machines.md)).

Reading the checks beforehand found two more bugs, in `VouchBlind` and `stddev`: see [alerts.md](alerts.md) and [simulation.md](simulation.md).
