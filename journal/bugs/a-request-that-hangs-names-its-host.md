# A healthy host is named for some seconds if its request hangs in a server that has crashed (open)

**How it showed.** Seed 14100147 of `TestAnUntidyFleet`, one of about 5,000. A server crashed while it had a collector's batch, whose seal was 4 s old. The collector got its verdict 9.7 s after it had sent that, and was named as absent before then.

**Cause.** A collector is overdue 10 s after its seal. It sends its next batch only once it has a verdict or has given up, which takes 8 s in the simulation.

**Fix.** None was tried. To the shard, the collector is just like one that died after that batch. Waiting longer for both would hold up every answer at each death. The name is the safe mistake, and ends with the next seal.
The oracle was left as it is, since excusing every collector whose verdict is late would also excuse those that an outage of the servers must not name.

**Test.** `TestAHostWhoseRequestHangsInACrashedServerIsNotNamed` in `tools/sim`, which is expected to fail.
