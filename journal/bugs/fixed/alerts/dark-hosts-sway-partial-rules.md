# Dark hosts raised pages that they could explain, and ended one that they had raised

**How it showed.** `sum(rate(taken) - rate(shipped)) > 10` paged when the shipping hosts were cut off, and so did frontend over backend requests. An alert that fired on dark hosts' last samples resolved as those faded. A ratio paged after 12 s in place of 45, since another depot was dark.

**Found by.** The outside review of 0.2.

**Cause.** Every sum was taken to be too low. A ratio cancelled if any one host fed both sides. Any alert that fired at a partial step counted as raised without the missing hosts. The 45 s ran from when any group of the rule fell short.

**Fix.** A sum of terms that may be negative is off either way. A ratio cancels only if each absentee has the metrics of both sides. Each withheld group says since when it has been: an estimate waits for that, and an alert ends without the missing hosts only if it was still true after their samples had left its window.

**Test.** `TestTermsThatMayBeNegativeAreNoBound`, `TestAnAlertRaisedByTheLastSamplesOfDarkHostsDoesNotResolve` and `TestAnEstimateWaitsForItsOwnGroup` in `internal/ruler`.

**Cost.** Errors over requests is held back if they are two metrics and a dark host has never had an error. The clock of `for` does not run during an estimate's 45 s.
