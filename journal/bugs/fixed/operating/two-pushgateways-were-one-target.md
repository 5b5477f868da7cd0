# A Pushgateway's failure was clean beside another with the same job and instance

**How it showed.** Two Prometheus servers with different external labels each scraped their own `pushgateway:9091`. When one of those failed, the sum was a clean 30 for 60.

**Found by.** An independent test of clients.

**Cause.** Other lanes knew a target by its sender, instance and job, so that it stayed the same under new labels. One Pushgateway's next good scrape passed for the other's recovery.

**Fix.** Two targets that are scraped by turns are two. The one that finds this out goes on under an identity of its own, with its past turns, and keeps that in the checkpoint.
Hashing all the labels of `up` was not chosen: after an upgrade, every bound lane would have waited for a target that no longer has turns.
An independent test of the first version found two regressions. A label that was changed and rolled back passed for a namesake, so the other's turn must lie between two in a row. And a failing namesake turned clean under new labels, so a new `up` inherits the identity of the last one whose labels agree with its own, or that is of its member.

**Test.** The three tests of `namesakes_test.go` in `internal/query`.

**Cost.** For up to ten minutes after a namesake first appears, the older target's series are not bound to it, and hear of its failure a moment late. A target is compared with 63 others of its producer and sender at most.
