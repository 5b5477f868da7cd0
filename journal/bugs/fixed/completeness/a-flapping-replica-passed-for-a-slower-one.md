# A replica that lacked a series at every other scrape passed for a slower one

**How it showed.** One of a pair had stale markers at 80 s and 100 s, and the other's pushes were 30 s late. Its values for those scrapes got a 204 and were not saved, and the time was a clean 0.

**Found by.** A tester of recent fixes.

**Cause.** The values at 70, 90 and 110 s have two gaps alike, which is how a time with a longer interval is known.

**Fix.** A gap that has a stale marker in it is not taken for an interval.

**Test.** `TestASeriesThatFlapsIsShownAsByTheReplicaThatHasTheTurn`.

**Cost.** It is part of format 5.
