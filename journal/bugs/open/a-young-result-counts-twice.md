# A pair's young result without a colon counts twice (open)

**How it showed.** One replica died after its first result. Both replicas' results were shown, and a clean `increase` was 1,526,064 for about 15,000, though neither replica's had fallen. A result that is short-lived, or a replica that has just joined, did the like. 0.6 does so too.

**Found by.** An independent test of pairs.

**Cause.** Such a result passes for a series that its target dates, until `hasOwnTimers` has three evenly spaced samples from both replicas. Until then both are published, as if they had read the same.

**Fix.** None has been tried. At that time nothing tells it from a dated series that changes more often than it is scraped.

**Test.** `TestAYoungResultIsShownOnce` in `internal/roster` is expected to fail.
