# A Prometheus that reads back can count a series twice (open)

**How it showed.** A Prometheus with an external label pushed to Vouch and read from it. One series had all the labels of another, and one more. Its sum was 21 for 11, with no warning, and `rate` failed.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** A reply is sorted with the external labels. Prometheus takes those off, and merges the rest with its own series as if the order still held. Any store that keeps such labels meets this.

**Fix.** None has been tried. A reply could leave out the external labels that its request matches exactly.

**Test.** `TestAReadIsInOrderWithoutTheReadersExternalLabels` in `internal/server/api/promapi` is expected to fail.
