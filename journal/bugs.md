
## Expired steps were counted twice after a range grew

Old cells are packed sixteen to a block, so the oldest block keeps steps that have expired. A late sample unpacked
them into ordinary cells, and a longer declared range then backfilled on top. Found by the test written with the
packing (`TestOldStepsFollowLateSamplesAndLongerRanges`); the wrong code was on main for two minutes. Unpacking now
drops expired steps.
