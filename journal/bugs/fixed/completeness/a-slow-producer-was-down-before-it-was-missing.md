# A slow producer was down before it was missing, and so withheld nothing

**How it showed.** A group's only producer was named as down, and the group was shown all the same. Once its last sample had left the lookback, `sum(x) or vector(0)` was 0, with a warning.

**Found by.** A tester, with seed 2600163 of the simulation.

**Cause.** A silent producer counts against coverage from when its next sample was due until `--down-after` from its last. If its interval is the longer, that time is empty, and the rule that a group with nobody else stays withheld passed over what had never counted.
With the default, that takes an interval of over 15 minutes. With `down-after=1m`, as the manual suggests for spot machines, it takes only a host that dies after its first sample.

**Fix.** Such a producer is down from when its next sample was due. It still counts against no group that has another.

**Test.** `TestAProducerThatIsDownBeforeItsNextSampleIsDueWithholdsItsOwnGroup`, and that seed.
