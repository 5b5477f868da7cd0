# A pusher that federates a Prometheus at another interval is a conflict (open)

**How it showed.** One sender federated every 15 s a Prometheus that scraped every 10 s. Every host was a `conflict`, and sums were refused. Version 0.4 does the same.

**Found by.** An independent test of clients, with Prometheus 2 and 3 and the OpenTelemetry Collector.

**Cause.** The honoured timestamps are 10 and 20 s apart by turns. So are those of two scrapers at 30 s, and those of one that loses every third scrape.

**Fix.** None. One was tried: no conflict if the gaps are neighbouring multiples of one interval, and both intervals are multiples of 5 s.
Four of six pairs of intervals then still had their longer gaps named, and two real senders at such phases would have passed for one. So it was left out.
The host's lane would have to learn that the federating target's scrapes were all whole, as it does for a Pushgateway.

**Test.** `TestAPusherThatFederatesAQuickerScraperIsOneHealthySender` is expected to fail.
`TestAPusherThatFederatesAQuickerScraperSendsWhatTwoScrapersDo` has the twins: nothing that is sent for the host tells them apart, and the warning is the safe answer.
