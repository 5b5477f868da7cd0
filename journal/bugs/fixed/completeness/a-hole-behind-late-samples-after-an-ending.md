# A hole behind late samples was clean, if their pushed series had ended before them

**How it showed.** A pushed series ended, began again, and lost six samples. What came after the hole arrived first, and what came before it arrived late. A count over that time was 4 of 10, and clean. [The recorder](../../../checks/promise-check-4.md) found this after a restore, but it takes no fault.
Random histories in random orders then showed more of the kind: a marker in a hole of `up` that was seen only later, a failure that late zeros prolonged, a few old samples whose median gap was a hole, and holes in the backlog of a series that had been given up. Healthy series whose markers came late were named for good.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Late samples could only shrink a gap, and the time between a series' lives was none. A late marker closed a gap only if its `up` was in the same request.

**Fix.** The time for which a pushed series was away is kept for as long as `--max-late` takes samples. A late sample in it makes the rest a gap, and a late marker that proves to be an ending makes the gap after it time away. Markers are read again when a hole in their `up` comes to light, and a series keeps the interval that it is held to across an ending.
That takes a series that [has shown its interval](a-hole-among-the-first-samples-to-arrive.md), and has not lost it again by being [given up twice running](a-series-that-was-given-up-lost-its-interval.md).

**Test.** `TestWhatIsMissingIsNamedInWhateverOrderTheRestArrives` in `internal/roster`, `TestAHoleBehindLateSamplesOfASeriesThatHadEndedIsNamed` and `TestAHoleInTheBacklogOfASeriesThatWasGivenUpIsNamedInLaterWindows`.

**Cost.** It takes format 5, and 24 bytes for each such time. A producer keeps the newest 256, and one more for each of its series.
