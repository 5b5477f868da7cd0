# A federated pair's failover changed clean answers

**How it showed.** A pair scraped every 20 s, and a collector federated both every 5 s. One server was killed. A clean 72 later became a clean 75, and that turn counted twice. 0.6 has it too.

**Found by.** An independent test of clients, on real processes.

**Cause.** When the lead ran out, the collector saved whatever newer sample the other server had. For a series that is slower than the federation, that may be of the turn that is saved, and long behind the seal.

**Fix.** The other server takes the lead without such a sample, and the last is repeated until its next.

Holding the seal at the rival's sample was rejected on paper: healthy answers would be up to half an interval staler.

**Cost.** 8 bytes for each federated series of a pair. A failover [can skip a turn](../../open/a-federated-failover-can-skip-a-turn.md).

**A bug of the fix.** To skip none, it first saved a sample of the next turn as soon as it was read, and let that server lead. An independent test of pairs found that 11 of 60 healthy hosts then had series from two scrapes, for good and clean.
The lead moved series by series, and the guard against a faked reset held back each that was lower. That part is undone: in calm the lead stays where it is.

**Test.** `TestAFailoverOfASlowFederatedSeriesChangesNoCleanAnswer` and `TestAHealthyFederatedPairHasEachScrapeWhole` in `internal/collector/scraper`.
