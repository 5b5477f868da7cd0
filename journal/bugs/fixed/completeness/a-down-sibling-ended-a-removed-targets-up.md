# A sibling that was down all along ended a removed target's up early

**How it showed.** A pushed host had two targets in one job. One was down, and the healthy one was removed. Its `up` ended at the other's next scrape, so `max(up)` was a clean 0 for up to an interval in which Prometheus had 1.

**Found by.** The tester of [the fix that caused it](a-relabelled-target-that-fails-had-two-ups.md). No release had it.

**Cause.** The search for a target's successor passes over only those siblings that were being scraped well. That fix ended the old `up` at the scrape of whichever it found.

**Fix.** `lane/relabel.go` ends it only if the successor was no target in its interval before the old one's last scrape.

**Test.** `TestASiblingThatWasDownAllAlongDoesNotEndARemovedTargetsUp`.

**Cost.** A target that is relabelled just after a scrape of such a sibling keeps its old `up` until that one's marker, as it does in Prometheus.
