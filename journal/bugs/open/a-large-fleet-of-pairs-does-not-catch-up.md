# A large fleet of pairs does not catch up (open)

**How it shows.** `teams.yaml --scale 0.25 --senders 1000 --ruler --pairs --history 8m`, on three servers and eleven cores at `4f295d26`, was not ready after eight minutes. Its first live pushes were refused as overloaded.
Without `--pairs` the same run passed on 3.4 cores, with a worst minute of 22 ms.

**Found by.** The first run of that workload under [one sender a turn](../../decisions/pairs/turns.md).

**Cause.** In a second run, on sixteen cores, [the audit](../../decisions/pairs/endings-of-turns.md) had 41% of a server's time, and the whole verdict 57%. The audit reads published series again at each verdict for a target that has lately changed hands or lacked something.
After a backlog that is probably every target, and the delay then makes more of them overdue.

Beside that run, `7ea33814` also refused a first push, but had its plan built when both were stopped after 150 s. So this is probably a regression. Each is one run.

**Mostly mended.** The audit was only [one of seven causes](../../decisions/pairs/a-fleet-of-pairs.md). With 2,400 hosts on six cores, the cluster is now ready within about a minute, and with 5,000 in under two and a half.
Pushes are still refused as the second replicas begin, since each creates all its hidden series at once. The command above has not been run again, so this stays open.

**Test.** `BenchmarkDays`, and that command.
