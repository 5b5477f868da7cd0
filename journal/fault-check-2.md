# The independent check of the rewritten core

The log, the roster, the clocks and the summaries were all rewritten, so somebody who wrote none of them listed [the promises](../docs/guarantees.md) afresh and ran every fault test.
