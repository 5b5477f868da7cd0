# Some look-ups without a start need the bucket (open)

**How it showed.** While the bucket was down, a team's `/api/v1/metadata` got a 503. So did a look-up of a recorded name with no `start`.

**Found by.** An independent test of the bucket.

**Cause.** The first reads the index of every moved day, to learn which metrics are the team's. The second keeps to the disks, but its first step looks further back.

**Fix.** None has been tried.

**Test.** `TestATeamsMetadataNeedsNoBucket` in `internal/server/api/promapi` is expected to fail. It has only the first.
