# A server that did not know the time could certify an answer

**How it showed.** By reading. It took `unconfirmed=allow`, and a shard that the query did not need being behind as well.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Leaving that shard out raised no doubt, and its lack of one replaced the doubt about the time.

**Fix.** Either doubt is kept.

**Test.** `TestNotKnowingTheTimeIsSaidThoughAnotherShardIsBehind` in `internal/storage/store`.
