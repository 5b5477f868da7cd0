# A change to the set `vouch-rules` was acknowledged and then undone

**How it showed.** A PUT got 200 and a version. Seconds later the query was gone.

**Found by.** The outside review of 0.2.

**Cause.** The ruler owns that set, and the API did not know.

**Fix.** A PUT or DELETE of it gets a 400.

**Test.** `tools/e2e/api_test.go` expects both.
