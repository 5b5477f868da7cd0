# A deletion of any series ended every cut

**How it showed.** After a deletion, a query at an earlier cut was refused as `cut_expired`, though it read none of the deleted series. A cut is meant to last 15 minutes, and a page links to one.

**Found by.** The outside review of 0.2.

**Cause.** A shard kept one position of its last deletion, and read nothing from before that.

**Fix.** The roster already listed what each deletion selected. A read of raw samples now has a guard, which fails only if one may match its selectors in its span. Summaries make the same check for each view, after their last read.
A recorded name is checked before it is expanded, since it also selects what was sent under it, and for the times that it reads itself, which may be more than its rule does. A query that does read deleted samples is still refused. It could have its old answer only by showing them, and a deletion promises that no server will.

**Test.** `TestACutOutlivesTheDeletionOfSeriesThatItDoesNotRead`, `TestSummariesThatADeletionOvertakesAreNotGiven` and `TestNoDeletionChangesTheAnswerAtACut` in `internal/query`, and `TestDeletingWhatWasSentUnderARecordedNameEndsTheCutsThatHadIt` and `TestADeletionOutsideARulesWindowEndsTheCutsThatHadWhatWasSent` in `internal/ruler`. The fault suite no longer takes a deletion as an excuse for `cut_expired`.
