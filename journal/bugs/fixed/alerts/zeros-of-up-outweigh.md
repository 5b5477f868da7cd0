# The zeros of `up` came too often, vanished too soon, and had no end

**How it showed.** A host at an interval of 30 s missed two scrapes of ten, and `avg_over_time(up[5m])` fell to 0.53. When the host was back, it was 1 at once. A rule with `up offset -100y` exhausted the memory.

**Found by.** The outside review of 0.2.

**Cause.** There was a zero every 5 s, only while the host was silent, and up to the end of whatever the query read. All were made in advance.

**Fix.** They come at the target's interval, stay in its gap unless that may be a new and slower pace, and stop at the present. They are made for one series at a time.

**Test.** `TestZerosComeAtTheTargetsIntervalAndStay`, `TestAJobThatSlowsDownIsSoonNoLongerTakenForDown` and `TestRulesOnThePresenceOfUpFireAsTheirQueriesDo` in `internal/ruler`.

**Cost.** A rule on `up` is evaluated from raw samples for as long as its window holds such a gap.
