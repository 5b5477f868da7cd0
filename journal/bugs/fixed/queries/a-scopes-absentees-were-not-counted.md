# What a scope kept of absent hosts was not counted

**How it showed.** While 300 hosts lacked some of their series, each selector that took only a part of those kept 110 KB more, and the caches' account did not move.

**Found by.** Reading the code while making scopes cheaper.

**Cause.** A query was charged once, at its first answer, and only for the producers that were required then. A scope keeps the absent ones too, and a copy of each absentee of whose absences it selects only some.

**Fix.** Each read reports what its scope keeps, and the query is charged the most that this has been. A rule that is not in the cache is still estimated by its text.

**Cost.** After an incident a query stays charged for it until it leaves the cache.

**Test.** `TestWhatSelectorsKeepOfPartlyAbsentHostsIsCounted` in `internal/query`.
