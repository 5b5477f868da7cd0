# A federated pair's failover can show a host's series from two scrapes (open)

**How it showed.** After a failover, some of a host's series were from one server's scrape and the rest from the other's. So a clean `used + free` need not be the disk's size.

**Found by.** An independent test of pairs, on real processes.

**Cause.** The collector moves the lead series by series. The guard against a faked reset holds back each series that is lower on the other server, while the rest move at once.

**Fix.** None has been built, for lack of time. The move has to be decided for a whole scrape of a host.

**Test.** `TestAFederatedPairsFailoverHasEachScrapeWhole` in `internal/collector/scraper` is expected to fail.
