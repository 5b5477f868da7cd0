# A collector that was restarted between two scrapes paged as a dead host

**How it showed.** With an interval of a minute, a restart of 0.1 s had the host absent after 11 s, and paged after 19 s.

**Found by.** The outside review of 0.2.

**Cause.** A stream started only with its first scrape, and until then nothing was sealed.

**Fix.** Streams seal for a target from when it is discovered. A collector that is stopped before its first scrape does not sign off.

**Test.** `TestARestartBetweenTwoScrapesMakesNobodyAbsent`.
