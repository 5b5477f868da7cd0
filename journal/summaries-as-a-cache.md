# Summaries are a cache that knows when it is out of date

**Problem.** Every replica computed every summary while it applied the log, so anything that added views slowed every
acknowledgement, and three servers did one job three times.

**What we do.** Applying a batch only notes which producer added samples between which times. Summaries are computed
afterwards, by one replica, and copied by the others. A query that finds them missing or out of date repairs them itself.
[The package's comment](../internal/storage/tables/doc.go) has the mechanism and a worked example.
