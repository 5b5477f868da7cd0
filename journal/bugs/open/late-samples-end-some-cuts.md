# Late samples end some cuts early (open)

**How it showed.** A cut was refused as `cut_expired` after a late sample. No answer was wrong. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** A mask hides what was added since a cut, and cannot show what has gone. A made-up sample that is refuted goes by a deletion, a summary's old steps go 10 s after their repair once they take over 1/256 of `--plan-shard-bytes` (a reader now mends them backwards, up to four million samples), and the oldest catalogs go when there are too many.

**Fix.** None yet. A mask would have to keep retracted samples, and each of its readers merge them in.

**Test.** `TestACutOutlastsTheRetractionOfAStartZero` in `internal/query` is expected to fail.
