# A late pair that takes a target back can take the watermark back (open)

**How it shows.** Both replicas scrape every minute, and are 25 s late. One relabels the target while the other is down, both remove it, and both get it back.
At second 564 the host is named, and the watermark is at the present. At 567, when the first new scrape has come in part, it is 450. At 570 it is at the present again. A query with the default `max_staleness` would be refused meanwhile.

**Found by.** A developer, in 1 of 5,434 enumerated worlds of a new seed.

**Cause.** It is not traced. The scrape's values have come by then, and its `up` has not.

**Fix.** None has been tried.

**Test.** `TestTheWorldsOfKnownIssues` in `tools/worlds` is expected to fail.
