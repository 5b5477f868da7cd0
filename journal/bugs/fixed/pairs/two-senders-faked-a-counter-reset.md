# Where two senders met, a counter seemed to be reset, and a clean rate was thousands of times too high

**How it showed.** A target was given to a new collector before it was taken from the old scraper, as the documents advise. `sum(rate(requests_total[30s]))` was a clean 54,645,326 where it should have been 20,000, and stayed so in the history. A pair's failover did the same if the replica that died had been slow, or the other's clock was ahead.

**Found by.** A tester of the clients and connectors.

**Cause.** A scrape is dated when it begins, by its sender's clock, and its values are read later. Of two senders' samples the later can therefore have the older value, and `rate` takes any fall for a reset. The shard chose among senders by time alone.

**Fix.** Where senders meet, a sample is held against the saved ones around it (`roster/misfit.go`). It is not saved if it would make a counter fall once more, and is a value that the counter had, or came to have, within the time by which two senders can differ. A value far below that is a reset, and is saved. A hole that this leaves is named as a gap.

Senders meet at a pair's handover and in what its standby fills in, in an import, and for five minutes around any sign of a second scraper: a collector that takes a series over, or a pushed `up` that is off the collector's schedule. A counter is a native histogram that is no gauge, a metric that is described or named as a counter, or a series that has risen four times in 16 intervals and never fallen.

Saving the neighbour's value in the sample's place was weighed. It leaves no hole, but nobody sent that value, and the flat stretch would be a clean rate that is too low. A first version dropped every fall beside any other sender's sample. The simulation showed that one stray push of a wild value then cost a collector its true samples. So without replicas, the two values must also be close.

**Test.** `TestAChangeOfSenderIsNoCounterReset`, and against dropping too much `TestResetsAndFallingGaugesOutliveAChangeOfSender` and `TestAStrayPushCostsACollectorNoSample`.

**Cost.** It takes format 5. A sample that got a 2xx may be left out for the other sender's. [Without replicas, it is refused if the other has none for its scrape](../completeness/a-misfit-cost-acknowledged-samples.md). A failover between clocks that differ by over an interval leaves a gap as long as the difference. A gauge that has only risen lately, or a counter that is reset to about what it had a minute before, can lose its samples for a minute or so after a change of sender; that time is named too. A batch that meets another sender's samples reads up to 16 intervals of each such series, and while two collectors scrape a target, most of their batches do. [Some meetings are not seen](../../../limits/senders-that-cannot-be-told-apart.md).
