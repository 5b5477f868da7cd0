# A collector that thawed sealed the scrapes that it had missed

**How it showed.** After a freeze of 5 s, answers were clean for 4 s with none of 5 scrapes.

**Found by.** The outside review of 0.2.

**Cause.** Only a scrape in flight held the seal, and a freeze was noticed only if the stream woke over a second late.

**Fix.** Each target holds its producers' seals at the time when its next scrape is due.

**Test.** `TestNoSealPassesAScrapeThatIsDue`.
