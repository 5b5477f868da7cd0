# One tenant's failing target named another's healthy series

**How it showed.** Two tenants' pairs had the same replica names, and each scraped its own `db-0:9187`. While one's target failed, the other's recorded series was `failing`, and refused. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** There were two. A lane gives a failure to the series of any up of the same job and member that has had no good scrape since, taking it for the same target under old labels.
At the moment of a failure that holds for every neighbour whose turn is yet to come. It hit all their series that were younger than the lane, results or not.
Also, both tenants' results of one metric were one target, so they changed hands together.

**Fix.** In format 9 an up that was scraped beside the failing one, or is another team's, is another target. The labels that part the ups of a job and member part its results too.
The second was tried first, and changed nothing by itself. The first by itself left a gap of 3 s, and named a result for as long as each target failed for another replica.

**Cost.** Where some target has been parted, each decision looks up the member of each target of results.

**Test.** `pairs/tenants.txt` of `TestScripts` in `internal/roster`.
