# A series that had stopped did not end while its shard kept having short outages

**How it showed.** One server of three froze for 8 s in every 48. A pushed series that had stopped was still named, and its group withheld, after 15 minutes and not 5.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The 5 minutes began again whenever the shard began to listen.

**Fix.** The time of each outage is added to them.

**Test.** `TestShortOutagesDoNotKeepASeriesFromEnding`.

**Cost.** It takes format 5.
