# A push with only foreign series stops a vmagent (open)

**How it showed.** It is what [an earlier fix](one-foreign-series-stopped-a-vmagent.md) left. A push of which nothing may be saved gets a 403. vmagent sends such a push again, and nothing newer.

**Found by.** A developer.

**Cause.** vmagent drops a push only at 400, 409 and 415.

**Fix.** None yet. The 403 is promised, and a sender with the wrong token sends just such pushes. With a 400, that vmagent would drop all the samples that it now keeps until it has the right token.
That twin covers only a sender of which nothing is saved. A 400 for one whose token has just had other pushes saved from the same address is left to try.

**Test.** `TestAPushWithOnlyForeignSeriesIsForbidden` pins the status, and `TestAForeignPushAmongSavedOnesDoesNotStopAVmagent` is expected to fail.
