# A pair is counted twice while a change of labels has reached only one of the two

**How it showed.** A target label was added on one replica, and on the other some minutes later. Meanwhile `count(x)` and `sum(rate(x[40s]))` were double and clean, and they stay so in the history.

**Found by.** A tester of the clients and connectors.

**Cause.** Each series follows a replica on its own. One replica ended the old series and began new ones, and the other carried the old ones on.

**Fix.** At first none could give the right number. The very same requests come from a replica that has lost one target of a host and job and found another, while its partner has yet to find that. Then both sets of series are real, and only the configurations tell which it is. So any rule that counts one in the first case counts one in the second.

One such rule was built: the other replica does not revive a series if the one that ended it began another at that time. It made the test pass. In the second case, the target that the partner still scraped was then a clean zero, and its samples, which had got a 2xx, were lost.

Naming the host, which was not built, would leave the number doubled. It would name every host at every such change, and would not see a relabelled metric, whose `up` stays as it is.
What closed it is [showing one replica's view](../../../decisions/pairs/publishing.md) of a metric. The other's series are stored and named, so neither case loses a sample or is a clean zero.

**Test.** `TestAPairIsCountedOnceWhileALabelHasReachedOnlyOne`.
