# The fourth independent check of the promises, during the last fixes of 0.3.0

> The check during the last fixes, on 39 seeds with no breach let pass, with what it found and what is still open.

Somebody who wrote none of the code repeated [the third check](promise-check-3.md) against the same frozen list of 105 promises. The recorder ran on 39 new seeds, and was told to let no breach pass. **20 runs passed, and the others failed.**
They had 2,005 faults, 2.7 million acknowledged samples and 424,162 answers. No acknowledged sample was lost, but for what a restore gives up, and no process crashed.
**One kind of answer was clean though it lacked samples. Three clusters stuck until a further `vouch recover`. Deciding 20,000 rules had become too slow.** [The breaches](#the-breaches) say which of these are fixed.
The machine's load was 18 to 96 on 32 cores. No seed was run twice. Fixes were landing throughout, so **this is no check of the final commit**.

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults. "A recovery" means that the faults led to `vouch recover`. The commits are in their order, and the last column refers to the breaches.

| seed | commit | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| 11001 | `0081587d` |  | 34 | 52,829 | 8,743 | none |
| 11002 | `0081587d` | six founders | 47 | 54,182 | 7,457 | none |
| 11003 | `0081587d` | a restore | 38 | 95,103 | 6,842 | 3, 6 |
| 11004 | `0081587d` | wrong clocks | 32 | 54,302 | 10,453 | none |
| 11005 | `0081587d` | a short retention, 320 s; a recovery | 89 | 50,627 | 10,400 | 3 |
| 11006 | `0081587d` | six founders, wrong clocks; a recovery | 47 | 63,380 | 4,760 | **2**, 12 |
| 11007 | `0081587d` | six founders, a restore | 28 | 97,308 | 11,611 | **1**, 6 |
| 11008 | `0081587d` | wrong clocks, a restore | 52 | 100,781 | 8,183 | 3, 6 |
| 11009 | `0081587d` | six founders, a short retention, 320 s | 61 | 47,274 | 13,045 | none |
| 11010 | `0081587d` | 1,100 more declared queries | 45 | 55,700 | 7,473 | none |
| 11011 | `0081587d` | four founders | 37 | 56,675 | 12,610 | none |
| 11012 | `0081587d` | six founders, wrong clocks, a restore | 25 | 92,684 | 13,876 | 6 |
| 11013 | `0081587d` |  | 47 | 54,155 | 10,324 | 3 |
| 11014 | `0081587d` | wrong clocks | 37 | 52,791 | 10,639 | none |
| 11015 | `0081587d` | five founders | 35 | 52,700 | 8,940 | none |
| 11016 | `171e0a02` | four founders; a recovery | 47 | 54,556 | 9,148 | none |
| 11017 | `171e0a02` | six founders, wrong clocks; two recoveries | 24 | 53,163 | 8,368 | 5 |
| 11018 | `171e0a02` |  | 50 | 53,001 | 9,298 | none |
| 11019 | `171e0a02` | a restore | 28 | 94,705 | 13,113 | 6, 7, 9, 13 |
| 11020 | `171e0a02` | four founders, wrong clocks; two recoveries | 53 | 58,530 | 3,996 | none |
| 11021 | `171e0a02` | six founders | 55 | 56,053 | 7,320 | none |
| 11022 | `40d70907` | six founders, a restore; a recovery | 56 | 123,667 | 8,075 | **2**, 6, 12 |
| 11023 | `40d70907` | five founders, wrong clocks | 41 | 54,938 | 7,530 | none |
| 11024 | `40d70907` | a short retention, 320 s | 64 | 46,319 | 14,643 | 8 |
| 11025 | `40d70907` |  | 37 | 56,541 | 9,385 | none |
| 11026 | `40d70907` | wrong clocks, a restore | 45 | 92,654 | 9,892 | 6 |
| 11027 | `40d70907` | six founders | 31 | 53,121 | 11,685 | none |
| 11028 | `dcbc91a7` | four founders, 20 minutes; five recoveries | 258 | 190,360 | 52,278 | 5 |
| 11029 | `dcbc91a7` | six founders, a short retention, 320 s | 67 | 47,271 | 16,347 | none |
| 11030 | `dcbc91a7` | six founders, wrong clocks | 36 | 57,256 | 10,408 | none |
| 11031 | `dcbc91a7` | a restore | 32 | 105,167 | 14,807 | 6, 13, 14 |
| 11032 | `dcbc91a7` | a recovery | 54 | 55,869 | 6,286 | none |
| 11033 | `f9088eef` | a short retention, 320 s | 90 | 48,462 | 17,423 | none |
| 11034 | `f9088eef` | six founders, wrong clocks, a restore | 62 | 100,325 | 9,904 | 6 |
| 11035 | `f9088eef` | six founders | 46 | 77,809 | 6,676 | **4**, 5, 12 |
| 11036 | `f9088eef` | wrong clocks | 38 | 52,754 | 5,495 | none |
| 11037 | `f9088eef` | 1,100 more declared queries; two recoveries | 41 | 53,750 | 8,174 | 5 |
| 11038 | `f9088eef` | six founders, a restore | 47 | 96,290 | 10,615 | 6 |
| 11039 | `f9088eef` |  | 49 | 53,927 | 7,940 | 15 |

## The breaches

### In Vouch

1. **A count of 4 was clean where 10 samples were due** (P35, P36). A pushed series had ended and begun again, and the samples before a hole arrived after those behind it. The recorder's answers had a restore's warning, but a script with no fault gets none, also on `e4d012a`.
   It still fails on `47030ca0`, and [is a known issue](../bugs/fixed/completeness/a-hole-behind-late-samples-after-an-ending.md).
2. **`vouch recover` succeeded, and the shards stayed without a majority** (P57, P70). Their survivor was killed within 3 s, before it had heard. In 11006 a second recovery was made by hand after 18 minutes, and in 11022 the restore ended it.
   [It is fixed](../bugs/fixed/replication/a-survivor-that-restarted-missed-its-recovery.md). A script fails on `e4d012a` and `171e0a02`, and passes on `dcbc91a7` and `47030ca0`.
3. **Healthy series were named and withheld after one server had rebooted and another had lost its disk** (P46, P48). [It is fixed](../bugs/fixed/completeness/a-doubt-was-taken-for-a-loss.md), and did not come again from `171e0a02` on.
4. **A shard waited for a server that was gone for good, and `vouch status` did not say so** (P70). Another owner had rebooted just as the shard began to move. [That it waits](../bugs/fixed/replication/one-bad-disk-can-need-a-recovery.md) is known, but all three servers said only "catching up", and only the rebooted one's log named the cause.
   The recorder recovers when the status speaks of a reboot, so it did not. That was done by hand after three and a half minutes, and only so did P57 hold. There is no script for it.
5. **Alerts went on firing at steps at which their series was there and had fallen** (P85), in time that a recovery had declared as possibly lost. The third check put this down to the recorder. But it also holds for hosts whose shard lost nothing, which [has since been fixed](../bugs/fixed/alerts/lost-time-holds-the-alerts-of-other-shards.md).
6. **Pushed series whose stale markers a restore had lost stayed absent** (P57), in every run with a restore. [It is a known issue](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md).
7. **A pair's scrape was saved twice, 488 ms apart, after a hole** (P9). [It is fixed](../bugs/fixed/pairs/pair-half-an-interval-apart-after-a-hole.md). A script fails on `40d70907`, and passes on `74c626cf`.
8. **A healthy host was still absent after over two minutes** (P57). The network delivered a request of a killed collector after those of its successor, with a series that had gone since. A script repeats this, last on `47030ca0`, and [it is a known issue](../bugs/fixed/completeness/a-series-in-a-delayed-request.md).
9. **A series lacked one sample and was not named** (P35, P36), since a late sample 177 ms before it had taken its turn. The answers had a restore's warning. [It is a known issue](../limits/losses-that-look-healthy.md).
10. **An alert fired twice during an outage of the rules, and only the second time was sent** (P86). This is from a record that an author of the fixes made. [It is a known issue](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md).

### In the recorder

11. Answers "lacked samples" of a series that no server had seen, in another author's record. Every raw read lacked the whole series until its collector came back on an old folder. Once the recorder is told so, none of those complaints is left.
12. What follows from a stuck cluster. The recorder learns a collector's samples from raw reads, and these were refused. So in 11022 it called answers wrong that had samples which it had never read. The first and last complaint of each kind were read, and two sums were compared with what the exporters had served, and were right.
    In 11006 it stopped the collectors with their spools unsent, and called those scrapes lost. In 11035 it did not know of the recovery by hand, and so found no cause for the gaps that this named.
13. "No answer for over 10 s", after faults that came before a restore. The record has answers and acknowledgements all through, at most 0.4 s apart.
14. A sum lacked a sample that a restore had lost, and its producer was not named. It had marked all its series stale before that step, and so was retired. Earlier steps named it.
    The interface allows this, but mind that **a window which reaches back into a retired producer's gap is clean** at the steps after its retirement.
15. A producer was "named without cause". It had sent nothing for 10 s and more, and the run ended before it did, so the record lacks the samples that were due.

## The other promises

The scripts of the third check, for the 39 promises that the recorder never checks, ran on `40d70907` with TLS and tokens. Of 29 scripts, 26 held. Five of those only print what they see, or check one thing, and their output was read.
Among what held: 2,365 random expressions against Prometheus, 100% of recurring questions from summaries with a server lost, and the upgrade from `e4d012a`.

| promise | result | load |
| --- | --- | --- |
| With 20,000 rules, p99 from complete to decided is under 1 s (P98). | **Failed:** 48% took under 1 s. Side by side, `dcbc91a7` had 43% and `52cfaad` had 100%. Each rule waited for an echo of its own. [It is fixed](../bugs/fixed/completeness/echoes-slowed-a-flooded-server.md): on `47030ca0` all 120,000 took under 0.75 s. | 35 to 47 |
| A silent producer's `up` is 0 from 30 s after its scrape was due (P89). | **Failed** for pushed targets, as before: 44 s, 79 s, and not in time after a single sample. [It is a known issue](../bugs/fixed/alerts/dead-pushed-targets-page-late.md). | about 30 |
| When a shard has lost its majority, queries on other shards' producers go on (P66). | **Failed,** in 2 of 136 queries. When two servers of six died, pushes for the sound shards waited 17 s in a gateway, and their producers were named as absent meanwhile. In five shorter runs they waited at most 5 to 9 s, and in two on `52cfaad` 1 and 5 s. **The cause was not found, and no test shows it.** | 28 |
| Under overload, recurring questions are answered from summaries within 100 ms (P82). | Held again: p99 was 48 ms in a flood of writes, where the third check ended with 128 and 183 ms. With a server killed too it was 191 ms, against 57 ms on `52cfaad`. The script sets no limit for that. | 28 |

## What was not checked

- The final commit. The recorder last ran on `f9088eef`, its long run on `dcbc91a7`, and most scripts only on `40d70907`.
- All that [the third check](promise-check-3.md#what-was-not-checked) left out, such as real power cuts and any fleet of real size.
- Between 0.3% and 8% of a run's points had too many samples in doubt to be checked, and 14% in 11022. What 11006 and 11022 answered about collectors' series was checked only in part.
