# Some look-ups without a start needed the bucket

**How it showed.** While the bucket was down, a team's `/api/v1/metadata` got a 503. So did a look-up of a recorded name with no `start`.

**Found by.** An independent test of the bucket.

**Cause.** The first read the index of every moved day, to learn which metrics are the team's. The second kept to the disks, but its first step looks further back.

**Fix.** One function gives the time from which some selectors need only the disks, with the reach of their rules. A rule whose newest step reads a moved day still needs the bucket.

**Cost.** A team gets no metadata of a metric that it has only in moved days. It sees the cluster's help for a metric that others had only in those, as it already did once their series had expired.

**Test.** `TestATeamsMetadataNeedsNoBucket` and `TestALookupOfARecordedNameWithoutAStartNeedsNoBucket` in `server/api/promapi`.
