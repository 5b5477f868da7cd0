# A tester's check of the fixes for 0.6

> The fixes for 0.6, tried on real processes by a tester who wrote none of them, with the second readings of changed tests.

All runs had three cores of a busy machine. From 23:38 to 23:50 a sync of its disk took 300 ms, and after that the runs had their data in memory. The scripts were written for this check, and are not kept.

## The recorder

[This patch](recorder-0.6.patch) makes it follow the new sentences of the interface. Every change is stricter, and the lead has read it. The 30 s of `catching_up` were added later.
Founders must wait for `vouch init`. A pair's clean answer never changes, and a scrape is one replica's in every metric. A group whose producers are all absent or down is not shown. At one cut, `topk(1, …)` and an empty answer go as `max` does.
On `5e8337f0`, before the fixes, the last three broke.

| seed | commit | shape | result |
| --- | --- | --- | --- |
| 141010 | `5e8337f0` | default | Broke P9, P46, P123 and P124: the known hidden counter, 308 torn scrapes and 151 rankings. |
| 141005 | `5e8337f0` | 50 hosts that end OTLP series | Broke P41: a host that was down was shown. |
| 141015 | `5e8337f0` | 44 more OTLP hosts | Held. |
| 171001 | `2222d455` | all but pairs | Held. |
| 170001 | `890241d2`* | pairs | Broke only P41, whose fix that branch lacked. |
| 170002 | `890241d2`* | pairs | Broke P123: a failed scrape stayed named, though the other replica's backlog had every turn. P35 was a false alarm: a killed collector's last request arrived 30 s late, with a series that the cluster had never seen. |
| 170003 | `2591d96c`* | pairs | Broke P123 likewise. |
| 170004 | `e0fae7a8`* | default, on the slow disk | Broke P9 and P124: two scrapes of a second backlog were hidden. Rules fell 40 s behind, and the audit outlasted the senders, which broke P85, P87 and P167. |
| 170005 | `a847163b`* | pairs, six servers in zones | Broke P123 once, as in 170002. |
| 170006 | `a847163b`* | pairs, a short retention | Broke P85: two hosts' alerts still fired at the last step before an outage of 55 s. That is not traced. A script of it passed on `c7579c0b` and `7ea33814`. |
| 171002 | `c7579c0b` | a disaster, without pairs | Held, but for one marker that the restore lost, which is a known limit and was allowed. |
| 170004 | `8717014b`* | default | Broke P9, P123 and P124: a late backlog filled only half of a hole. |
| 170007 | `572cdb79`* | pairs, four servers | Broke P9 and P124. One hidden scrape was in time, and the second of a standby that had just restarted. |
| 170008 | `572cdb79`* | pairs, upgraded from `7ea33814` | Broke P9 and P124: four scrapes of a target that resets were hidden. |

\* On the branch that gives each turn to one sender. Its nine runs had eight seeds, of the twelve that were wanted. None changed a clean answer or tore a scrape, and four hid scrapes.

## Two leads of [the last check](promise-check-14.md)

**A drop lets samples through if a stall begins within about a second of it.** A shard hears of a drop only in a tick. Pushes that wait meanwhile are applied before the first tick, however long the stall.
With two servers frozen for 11 s at once, six pushes were kept, and with all killed, one. Three stalls that began 4 s after the drop let nothing through. Nothing is lost or misstated.
The record of 141010 is gone, so this is the likely cause, and not a proven one. My first guess, that an older list lifts the drop, is ruled out by the lists' stamps.

**The withheld OTLP host did not recur** in 141005 and 141015, which had 97 faults and about eight times as many OTLP hosts. It stays untraced.

## Other inputs

| subject | commit | input | result |
| --- | --- | --- | --- |
| founding | `becc66d6` | A founder away, orders at once or given up, 14 seeds of kills and emptied disks during `init`, two disks from before it, all founders emptied beside added servers, an interrupted `up` | Held. |
| upgrade | `1a6abfed` | `7ea33814` with a real pair, a collector, a Pushgateway, OTLP and an archive, all servers killed | All 5,585 points were the same. |
| withholding | `04dc4170` | 46 expressions on eight fleets: dark for 1, 7 and 20 minutes, half dark, one of 40 absent | Held. With the largest host absent, `topk` with a computed `k` of 1 [is still empty](../bugs/fixed/completeness/a-computed-top-one-is-empty.md). |
| tenants | `04dc4170` | `X-Scope-OrgID` on 30 routes of a server and a gateway, remote read and three kinds of push | Nothing leaked, and it was never ignored. |
| expiry | `5cd162b8` | 16 recording rules and 14 alerts under a retention of 120 s | No clean step changed, and nothing paged. `7ea33814` changed points of every rule that reads samples. |
| archives | `c7579c0b` | Seven archived rules, imports before and after a deletion, `--allow-gaps` with a server dead | Each point was right or named. A rule that reads another took between 9 and 15 s to follow. |
| imports | `5cd162b8` | Each replica by its own command; sites that differ in `replica_set`, with an unrelated `--label` | **Both counted twice.** Both are refused on `c7579c0b`. So is, still, one import of a replica that was renamed. |
| offsets | `2b535af3` | 25 alerts on a host that is 20 s late | **Any offset fired `VouchSummaryWrong`,** since the canary shifted twice. Gone on `9622bfe4`. A rule that also has a selector without an offset, or reads one through a recorded name, still waits twice. |
| restores | `5cd162b8` | A series is replaced between the backup and the restore | **Three alerts paged falsely,** where `7ea33814` had none. Gone on `9622bfe4`. They are unknown for the lookback instead, so `VouchRulesUnknown` pages, and a join on that series fails meanwhile. |
| `--memory` | `c7579c0b` | Ten kinds of request for 288,000 native histograms of 150 buckets, at 512 MiB | The peak was 412 MiB, and 1,466 on `7ea33814`. Nine were refused. The old build answered one of those, in 700 MiB. |
| backlogs | `2222d455`, `e0fae7a8`*, `faa5dbb8`* | 36 hosts whose three queues drain unevenly | Held, once the script stopped asking before the first pushes. Four earlier runs failed for that. |

## Pairs

Two real Prometheus 2.42 servers with three queues each scraped eight targets and a Pushgateway, beside a collector. Each scrape had a serial number in 300 series.

| commit | faults | result |
| --- | --- | --- |
| `5e8337f0` | one replica at a time | 39 torn points, and false pages for torn scrapes and for `up == 0`. |
| `5e8337f0` | both replicas, and servers | Four torn points, which paged. |
| `890241d2`*, `2591d96c`*, `e0640192`* | one replica at a time | Nothing changed, was torn or paged. A Pushgateway's groups, and a series that was being replaced, were named for some seconds. |
| `f4dfde82`*, `e0fae7a8`* | both, and servers, on the slow disk | False pages for a replaced series, three hidden scrapes, and a clean answer that changed while a backlog drained. |
| `faa5dbb8`* | both, and servers | A torn scrape was clean and later changed. False pages as before. |
| `faa5dbb8`* | the upgrade | After SIGTERM the past was the same, also from a backup. **After SIGKILL another replica got one turn,** and clean answers changed. |
| `a847163b`* | a script: the incumbent is cut off between the queues of a scrape | All 18 hosts were right. On `7ea33814` all were torn, and paged. |
| `8717014b`* | both, and servers | Nothing was torn. Seven scrapes were hidden, and one step paged falsely. A clean answer lacked a series that had ended, and came back while one replica failed and the other was cut off. |
| `572cdb79`* | one replica at a time | Nothing changed, was torn or paged. **After a restart the standby's `up` of the Pushgateway was hidden for three scrapes, and a quarter of later answers about `up` named it.** `2591d96c`* named it too, and `5e8337f0` never did. A script with a stated count that is steadily too high did not show it. |
| `572cdb79`* | the upgrade after SIGKILL, twice | The past was the same, but for a backlog that arrived under its own sender. |

A script then played 90 pairs that freeze, restart, fail and are cut off in mid-scrape, and counted the hosts with a fault.

| commit | seed | a clean answer is mixed | one changes | a false page |
| --- | --- | --- | --- | --- |
| `7ea33814` | 1 | 61 | 4 | 2 |
| `7ea33814` | 3 | 53 | 3 | 2 |
| `a847163b`* | 1 | 3 | 0 | 1 |
| `a847163b`* | 1, with no scrape at a thaw | 1 | 0 | 0 |
| `a847163b`* | 2 | 0 | 0 | 1 |
| `8717014b`* | 1 | 0 | 0 | 2 |
| `8717014b`* | 3 | 0 | 0 | 3 |

Each false page on the branch is a count of a series that was replaced while both replicas were in trouble.

## Second readings

| change | verdict |
| --- | --- |
| The limits' expected failures became ordinary tests | Each has a ruling, and now asserts what it only noted. |
| Restores, archives, founding, the ruler's desk, the shards' totals | Each expectation that flipped is one that its rule orders. The deleted tests of founding held the deleted claim. |
| Withholding, in the simulation's oracle, the fault suite and the judge | As small as the decision. I objected to a seed that was dropped. It is back, and another seed holds its limit. |
| One sender a turn, in `tools/worlds` and the simulation's oracle | The two excuses are ordered. I asked that one count only the sender's own scrape, and a new one only the same loss. Both were narrowed. I also objected that a torn scrape now ends a series in its lost half. |
| Later excuses in `tools/worlds` | Accepted, once a removal counted only from the sender that has the turn. |
| The comparison of an upgraded past | It no longer compares values that 0.5 had named, but still every raw sample, and is stricter about names. |
| Unreported: the tests of `inflate`, `access` and `tools/upgrades` | They follow deleted code, or add fixtures. |
