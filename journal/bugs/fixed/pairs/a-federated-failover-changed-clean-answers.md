# A federated pair's failover changed clean answers

**How it showed.** A pair scraped every 20 s, and a collector federated both every 5 s. One server was killed. A clean 72 later became a clean 75, and that turn counted twice. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** When the lead ran out, the collector saved whatever newer sample the other server had. For a series that is slower than the federation, that may be of the turn that is saved, and long behind the seal.

**Fix.** The other server takes the lead without such a sample, and the last is repeated until its next.
That alone would lose a turn if the other server scrapes in the second half of the leader's interval. So a sample of the next turn is now saved as soon as it is read, and its server leads from then on.
The lead thus settles on the server whose rival follows it within half a turn, and a failover needs no old sample.

Holding the seal at the rival's sample was rejected on paper: healthy answers would be up to half an interval staler.

**Cost.** 8 bytes for each federated series of a pair. When the lead settles, one step is as short as 0.55 intervals. If the servers are 0.5 to 0.55 intervals apart, it stays where it is, and a failover can make one step that much longer.

**Test.** `TestAFailoverOfASlowFederatedSeriesChangesNoCleanAnswer` in `internal/collector/scraper`.
