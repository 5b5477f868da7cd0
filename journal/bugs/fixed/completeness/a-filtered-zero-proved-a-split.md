# An OTLP sender that filtered out zeros passed for one that splits its exports

**How it showed.** After two series had begun within five minutes, the next that ended left a healthy host `absent`. No release had it.

**Found by.** A tester of recent fixes to the roster.

**Cause.** The return of any of a scraper's own series [proved a split](../../../limits/the-lost-half-of-a-first-split-export.md). But `scrape_series_added` is mostly 0, so under such a filter it comes and goes.

**Fix.** That series proves nothing. The others still do, so a sender that filters them by value can be taken to split. That names a host in vain, where to ignore them would leave a loss clean.

**Test.** `TestAnExporterThatFiltersZerosDoesNotPassForOneThatSplits`.
