
## Expired steps were counted twice after a range grew

Old cells are packed sixteen to a block, so the oldest block keeps steps that have expired. A late sample unpacked
them into ordinary cells, and a longer declared range then backfilled on top. Found by the test written with the
packing (`TestOldStepsFollowLateSamplesAndLongerRanges`); the wrong code was on main for two minutes. Unpacking now
drops expired steps.

## A tie in `topk`, beside a withheld group

The black-box checker called one of 1,000 answers wrong. Two hosts tied for last place, and summaries met series in another order
than its engine. Ties now fall in the order of hosts' numbers; [learning.md](learning.md) says what that does not cover.
