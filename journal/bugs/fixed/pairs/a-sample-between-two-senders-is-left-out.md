# Where two senders of one series meet, a sample that got a 2xx could be left out

**How it showed.** In seed 16005679 of `TestSeeds`, a pusher sent counters that another clock had dated, 5 s from a collector's. Some were acknowledged and not saved, and a rate differed by 0.4% from that of all acknowledged samples.
So it was in seeds 29004122 and 29004163. Seeds 29000087, 29001659, 29003370 and 73000054 do the same with two collectors of one host. So does 29001362, with a gauge that had risen four times in a row: for one step, a clean answer had the other collector's reading, which was 6 s older.
In seeds 27000195 and 29000701, a collector had dated a scrape ahead, and later readings were then pushed with earlier times. One of those would have made the counter fall and nobody else had its scrape, so it was refused, which the oracle does not allow for. In seed 29010990 of `TestOnRaft`, two gauges of a host with two collectors were refused likewise.
The difference can be large, and no bound on it is known. In seed 770027, one scrape of two counters was left out, and a depot's rate over a minute was 6.26 where all acknowledged samples give 9.65, which is 35% less. The higher figure is not the true rate either, since it takes the fall that those samples make for a reset. In seed 770088, a replayed sample of a counter was refused as passing for a reset. Both seeds pass with the guard switched off.
A pair's standby can lose samples likewise, also where the other has none. That time is named. A gauge that has only risen lately can be taken for a counter.
Once a series has had two replicas, or a replica and a collector, a sample that one sends out of order is also left out if another is within half an interval of it and its producer has had a handover since. [A series with one sender is spared that.](../completeness/a-move-cost-other-jobs-their-late-samples.md)

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** It is the price of [the guard against false counter resets](two-senders-faked-a-counter-reset.md). The sample would make a counter fall, and the other sender has one within half an interval. A standby's samples are acknowledged before anybody knows whether they will be needed.

**Fix.** Saving them all was the behaviour before, and made clean rates thousands of times too high. [The guard has been narrowed](../completeness/a-misfit-cost-acknowledged-samples.md), and refuses a sample whose scrape nobody else has, where it can. Refusing the rest would answer every move of a target with errors, for scrapes that the cluster has.
What closed it is [a lane for each sender](../../../decisions/pairs/publishing.md). Every sample is stored and can be read by `__sender__`, and a turn that cannot be shown is named.

**Test.** `TestASampleThatIsSentBesideACollectorsIsSaved` in `tools/sim`, whose oracle now demands every sample under its sender.

**Once listed as:** Where two senders of one series meet, a sample that got a 2xx can be left out.
