# The first independent tests of 0.7

> What three tests of the whole system and six of its fixes found, and their readings of changed tests.

Each test was by somebody who wrote none of the code, on real processes. Each find has its own entry in [the bugs](../bugs).

## The system, before the fixes

| part | what ran | finds |
| --- | --- | --- |
| the core | Five runs of the recorder with 254 faults and 93,000 answers, of which three held and two met known bugs. 110,000 answers through dark regions, TLS and teams; 19,000 from sketches | 2: a rank sketch beside NaNs, and a clean step that a failover names |
| clients | Twelve setups of real senders, two Alertmanagers through eight faults, and the proxy through twelve | 8, of which five are about federation |
| the operator's tools | 29 rounds of moves with deletions and faults, retention under faults, and 1,660 comparisons of imports | 8, of which two were in features that had not been released |

## The fixes

**All six tests found bugs or costs that the fixes had brought.** The repairs of those have had no test but their authors'.

| part | what held | new with the fixes | older |
| --- | --- | --- | --- |
| the upgrade | Forward, back, forward and finalized on three servers failed none of 4,455 queries, and changed no clean answer. On five servers with faults, 1,191 of 8,234 were `stale` until finalizing, which looks like 0.6's frozen pair | A restore changed a rule's past. One old folder finalized the upgrade | 2 |
| the bucket, restores and tenants | 1,800 tenants' pushes, and moves across both releases | A chained rule was doubled. One large rule stopped every export | 5 |
| imports | 120 random hosts, and kills during an import | Real falls were refused or hidden. A large host stalled its shard | 2 |
| pairs | Prometheus 2.42 and 3.16 for 30 minutes: all 162,854 clean values were one replica's own, and no answer was `stale`. But most answers about rules named a host | A result without a colon counted twice. A slower rule had alerts named | 3 |
| a backlog | [Its run](../runs/rations-timed.md) | The bad day is slower. A test had been overwritten, and is back | |
| federation and retention | No sample within the retention was missing after 40 kills | Four in federation | |

The rule that let imported results stand caused two of these, and was taken out again.

## Changed tests

- `tools/upgrades` is stricter, with two losses. Checkpoints are not compared for samples that are over 48 hours old, and nothing rolls between releases whose summaries differ.
- The test of scrapes' order no longer demands that a rising untyped series never falls. That is a limit now.
- The worlds allow dated series to hold the watermark for 30 s more than is promised, as the deadline does.
- [The simulation's oracle](seven-failures.md) has four new allowances.
- The other changed tests that were read are as strict. Not read: the real pair's test of its senders' `up`, the consents' property test, the end of the test of salvaging, the exporter's test, and the bucket import's test of downsampled time.
