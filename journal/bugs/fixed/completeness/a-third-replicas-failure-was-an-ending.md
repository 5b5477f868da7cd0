# A failed scrape of a third replica passed for an ending

**How it showed.** Three Prometheus servers scraped one Pushgateway. Its `up` followed the first, and a job's series the third. The second failed to scrape it, and then the third. The third's stale markers were taken for an ending, and a sum without those series was clean. No release did better.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only a replica's first zero of `up` explains markers. One flag for each `up` said whether that had come, and all the replicas that it did not follow shared it.

**Fix.** The series remembers which replica's zero it has last had, as one of 255 tags, and forgets that when the same replica succeeds. While two such replicas fail together, each of their zeros may explain markers, which can only name too much.

**Test.** `TestEachStandbysFirstZeroExplainsMarkers` in `internal/query`.

**Cost.** A byte for each `up` in the roster's checkpoint. One pair of replicas in 255 has the same tag, and is still taken for one.
