# `topk by (instance)` lost its order in summaries

**How it showed.** Each host's top series came sorted by labels, and not by value, once the query was learned.

**Found by.** The outside review of 0.2.

**Cause.** The choice was part of the view, whose rows are sorted by labels.

**Fix.** The rest of the query chooses once more, which changes only the order.

**Test.** `TestEachHostsTopSeriesComeInOrderOfValue`.
