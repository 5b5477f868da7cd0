# `/federate` gives a recorded total that a query withholds (open)

**How it showed.** Three of a depot's four hosts were dark, in a fleet of 80. A scrape had that depot's total as 40 for 160. Only `vouch_federate_clean` was 0, as it is for any one absent host.

**Found by.** A recorder of histories.

**Cause.** `federate` judges one count of all the series, and then reads the recorded steps with no withholding.

**Fix.** None has been tried.

**Test.** `TestFederationHasNoTotalThatAQueryWithholds` in `internal/server/api/promapi` is expected to fail.
