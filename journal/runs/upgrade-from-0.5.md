# Upgrading from 0.5

> Whether format 8 gives the same past: real Prometheus servers, generated worlds, and old backups.

## Raising the format

Two rules held for "any older record", and hold only before format 7: a refusing tick paused absence, and a nonce had no run. Left alone, both would have changed how a tail of format 7 is applied.
One test of the log had format 7's greeting written out. It failed for a quarter of an hour, since we had not run that package.

## By the manual

Three servers of `7ea33814` took 20 targets from a real pair of Prometheus servers, 5 from a collector and one by OTLP, all every 5 s. They had a declared query, an archived rule and a firing alert.
After the backup, one replica was killed and came back 40 s later, so that a failover lay in the log's tail. Then all servers were stopped and started on `b8711934`, and 20 s later the collector and the gateway. The data was in memory.

| stopped by | settled after | 628 raw series and 154 instant answers, from each server, at once and a minute later | the alert |
| --- | --- | --- | --- |
| SIGTERM | 3 s | the same | kept its start |
| SIGKILL | 6 s | the same | kept its start |

Nobody was named for the outage. In the second run one target had a `gap` of a step at the time when its collector was restarted.
Most runs logged "cannot copy the converted shard" for a peer that was not the converter, and copied it at the next try.

## Generated worlds

`TestMakePasts` pushes 400 hosts of `tools/worlds` to one real server for 165 s, and keeps its answers, its folder and a backup. One is stopped, and one killed with 55 s of tail.

The first two oracles were wrong. A certificate gives a host one state, and `absent` hides the others.

| oracle | what was wrong |
| --- | --- |
| Clean is not to be named at all | Every host of a fixture is soon absent, and answers name that for all times. |
| Clean is to be absent only after the step | That hid gaps on both sides. It took named answers for clean, and could not see a clean one become named. |
| **Ask at once, while hosts are live, and again once they are silent** | Kept. A clean answer keeps its values and gains no gap. A named one does not become clean with the same values. |

What 0.5 changes itself after a restart is left out: 4 of 52,910 answers. Of the rest, no value differs, and [a few hosts' warnings](../bugs/open/an-upgrade-names-a-troubled-pair-otherwise.md) do.

## Two leads of the stress test

**After a kill, 5 of 400 hosts lacked scrapes that they had shown.** That was the upgrade to 0.5, and we did not run it again. We saw the same symptom here in six hosts, and it was the watermark: a late host holds it back for some seconds after a restart, and the samples then showed.

**A restore from a backup of `7b64f192` named healthy hosts long before that backup.** We restored eleven backups of that version and of 0.5; one run ended early, since its watermark was still behind the backup. It showed once, on a busy machine: one collector's host was `absent` for about a second, in answers about every time.
With 80 hosts, the last delivery came 8 to 11 s after the first when shards had to be converted, and 2.6 s after it when not. A collector's retries back off to 6 s while a shard waits for its conversion, and a host is overdue after 10 s. That is the likely cause, and is not proved.
The same run had 11 pairs with a `gap` one step before the failover at which the old version had named some. That was not traced.
