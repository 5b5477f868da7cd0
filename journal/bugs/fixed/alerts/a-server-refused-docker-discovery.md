# A server refused a configuration with Docker discovery

**How it showed.** No server started with the `--alerting-config` of a Prometheus that stays as the scraper.

**Found by.** An independent test of the manual.

**Cause.** The scrape jobs were parsed too, with kinds of discovery that Vouch lacks.

**Fix.** Their discovery is left out, unless it has a YAML anchor. Errors in such a file then give the lines of the shortened text.

**Test.** `TestScrapeJobsMayDiscoverInWaysThatVouchLacks`.
