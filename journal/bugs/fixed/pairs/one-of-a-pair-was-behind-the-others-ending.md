# A series that one of a pair had ended stayed a clean zero if the other was behind, or restarted

**How it showed.** The followed replica sent stale markers for a target that the other had all along. That time stayed a clean zero if the first had the target again before the other's scrape arrived, or if the other missed two scrapes.

**Found by.** A tester of [the fix for the plain case](one-of-a-pair-left-a-clean-zero.md).

**Cause.** That fix named the time only when the other replica's sample became the series' newest, and only within two intervals of the marker.

**Fix.** A standby's value is also held against the times for which its series was away, however short. If it is the first scrape after the marker, and the standby's last was a value too, the time since the marker is a gap. A takeover names it for up to the lookback.

**Test.** `TestASeriesThatOneOfAPairEndsIsNoCleanZeroIfTheOtherIsBehind`.

**Cost.** It takes format 5. A series that really is away for under five minutes is named for that time if the standby restarts just then, and is the first to find it again.
