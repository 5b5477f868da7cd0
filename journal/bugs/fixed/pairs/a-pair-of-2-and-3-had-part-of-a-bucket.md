# A pair of Prometheus 2 and 3 gave a clean part of a bucket

**How it showed.** Of 40 healthy hosts, `le="1"` selected about half and `le="1.0"` the rest. A share that was 1 in the Prometheus 2 was a clean 0.53.

**Found by.** An independent test of clients.

**Cause.** Each host was shown from the replica that had come first, in that one's spelling. Each scrape lacked as many series as the other, so none was better.

**Fix.** A scrape that has a bound as its target spells it lacks nothing, and the other lacks that series at once. So the Prometheus 2 gets all turns, as it does [when federated](a-federated-pair-of-2-and-3-counted-buckets-twice.md).
A rate over the change warns under either spelling, where it did only under the old.

**What failed.** With the usual two intervals before a series counts as left out, new hosts kept the other spelling for half a minute.
Without them, the owner's shortfall came to be tolerated before the rival had an interval, and 3 of 40 hosts stayed. It is now never tolerated.

**Not chosen.** To name the hidden spelling would withhold such panels for as long as the versions differ.

**Cost.** If the Prometheus 2 restarts, its hosts change their spelling twice, and not once, and [each change can move a quantile](../../open/respelt-bounds-make-quantiles-spike.md).
[A host that it does not scrape](../../open/a-mixed-pair-in-trouble-has-part-of-a-bucket.md) has the other spelling.

**Test.** `TestAPairOfPrometheus2And3ShowsAllHostsInOneSpelling`.
