# `/federate` gives a recorded total that a query withholds

**How it showed.** Three of a depot's four hosts were dark, in a fleet of 80. A scrape had that depot's total as 40 for 160. Only `vouch_federate_clean` was 0, as it is for any one absent host.

**Found by.** A recorder of histories.

**Cause.** `federate` judges one count of all the series, and then reads the recorded steps with no withholding.

**Fix.** A selection reads the rules' steps with the request's `min_coverage`, so that withheld steps are a gap, as in a query's range. Remote read had the same fault for earlier steps.
An export asks with `min_coverage=0` so as not to be refused, and now adds `withheld=omit`, which keeps the server's default for recorded steps. An older server ignores that.

**Cost.** While a producer is missing, the rules' steps are judged as they are for a query.

**Test.** `TestNoWayOutHasATotalThatAQueryWithholds` in `internal/server/api/promapi`.
