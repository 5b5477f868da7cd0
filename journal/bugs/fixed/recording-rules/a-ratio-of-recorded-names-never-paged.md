# A ratio of two recorded names never paged while hosts were missing

**How it showed.** Three hosts of twenty were cut off, and then every request to the others failed. `job:errors:rate1m / job:requests:rate1m > 0.3` was held back until they were presumed down. Written out, it fired after 45 s.

**Found by.** A tester of the core.

**Cause.** A recorded name expands to a `label_replace`. Its string arguments were each taken for the one whose values it returns, and the last of them is no total.

**Fix.** String arguments are passed over.

**Test.** `TestAShareStillPagesWhileADepotIsDark` in `internal/ruler`.

**Cost.** None.
