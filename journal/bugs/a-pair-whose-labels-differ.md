# A pair is counted twice while a change of labels has reached only one of the two (open)

**How it showed.** A target label was added on one replica, and on the other some minutes later. Meanwhile `count(x)` and `sum(rate(x[40s]))` were double and clean, and they stay so in the history.

**Found by.** A tester of the clients and connectors.

**Cause.** Each series follows a replica on its own. One replica ended the old series and began new ones, and the other carried the old ones on.

**Fix.** None is known that is safe. The same requests come from a replica that has lost one target of a host and job and found another, while its partner has yet to find that. Then both sets of series are real, and only the configurations tell which it is. Taking series from the leader alone, or never reviving what it has ended, would turn that case and [a replica that loses its targets](one-of-a-pair-left-a-clean-zero.md) into a clean zero, and drop samples that got a 2xx. Naming the host would page for it at every such change, and would not see a relabelled metric, whose `up` stays as it is. None of these was built.

**Test.** `TestAPairIsCountedOnceWhileALabelHasReachedOnlyOne`, which is expected to fail.
