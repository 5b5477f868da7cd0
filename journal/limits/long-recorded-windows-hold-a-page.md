# A long window on a recorded series holds a page back (a limit)

**How it showed.** A ratio or a mean that is out of bounds for the hosts that are left pages after 45 s, but not if it reads over an hour of a recorded series. It then pages only if it would be out of bounds had the missing hosts carried on. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** That takes a third reading without the missing hosts, whose steps are not kept.

**Fix.** None yet.

**Test.** `TestOnlyAMeanOverHoursOfARecordedSeriesWaitsForMissingHosts` in `internal/ruler` pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The rule is openly unknown, and VouchRulesUnknown pages.
