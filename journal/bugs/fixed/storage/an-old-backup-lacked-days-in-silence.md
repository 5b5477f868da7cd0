# An old backup was called whole, though its bucket had let days go

**How it showed.** `vouch backup --check` passed over the objects that had expired since. A restored cluster looked for its objects only within a minute, and named only the first that were missing.

**Found by.** A review of the promises, and an independent test of the bucket.

**Cause.** The check took the retention for granted, though a restore may raise it. A probe ended at its first damaged round.

**Fix.** Both look for every object, and say which days are gone. The check fails for a day within the retention. A restored server looks as soon as a shard serves, and its log and `VouchBucketFailing` have the days. Queries of them are refused until they are put back or given up.

**Not chosen.** Giving those days up by itself: a wrong `--object-store` on all servers looks the same. Having each backup keep its objects: deleted samples would then never leave the bucket, and a backup that is deleted by hand would keep them for good.

**Test.** `restoreBeside` in `tools/e2e/bucket_test.go`.

**Cost.** Two requests for each object, from each owner, at a start with `--restore`.
