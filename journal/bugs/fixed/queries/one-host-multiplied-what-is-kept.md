# One host could fill the memory with held samples, or with what old cuts need

**How it showed.** In a review of the bounds on pushes. Each port of a host could have a million buckets held for its other replica. And a host that kept ending and resuming its series had 12 bytes kept for each sample, for 15 minutes, without limit.

**Found by.** A reviewer of an earlier fix.

**Cause.** The bound on held samples was for each producer, and a token covers 65,536. What leads back to earlier catalogs had no bound at all.

**Fix.** A host with eight ports or more in a shard shares the bounds among them. A shard keeps two million endings, and four for each of its series. Beyond that its oldest cuts expire.

**Test.** `TestWhatIsHeldForReplicasIsBoundedForAllOfAHostsPorts` in `internal/query`, and `TestSeriesThatKeepEndingAndResumingExpireCutsRatherThanFillTheMemory` in `internal/roster`.

**Cost.** The first holds from format 5. Under such a flood a cut may last as little as 14 s, and is then refused as `cut_expired`.
