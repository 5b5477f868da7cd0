# One cut gave two answers

**How it showed.** A sum over short OTLP programs withheld three steps. Forty seconds later, another server showed them at the same cut, and named the same producers. Both had restarted, at different times.

**Found by.** An outside recorder, once in 25 runs. 22,000 repeats on real processes did not show it again.

**Cause.** A catalog says whether its producer passes for a job that has finished, whose silence counts against no group. That was worked out only when something else called for a new catalog, which a restart does.
So a program that had once stalled after its first exports could stay "finished" on a server that kept running, and its later death withheld nothing there.

**Fix.** Each publication of a producer compares that trait, and makes a new catalog if it has changed. It is behind a gate, since a checkpoint can have the trait.

**What failed.** Repeating old cuts in any order on one engine, with late and repeated pushes: 800 seeds agreed, which cleared the caches of coverage. Comparing two rigs, of which one restarts now and then, failed 141 seeds of 150.
That the recorded case had this cause is inferred: its silent program had stalled for 25 s after one export. It was not replayed.

**Cost.** A look at the producer's lanes for each publication, and one more catalog for an OTLP resource that finishes or goes on after all.

**Test.** `FuzzOneCutGivesOneAnswerOnEveryServer` in `internal/query`. With the fix, 400 seeds passed.
