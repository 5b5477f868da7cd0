# Confirming an alert read the whole fleet's samples, and was given up under load

**How it showed.** One host of six was cut off while the exact path was busy, and a rule on a drop of 5% paged. With 40,000 hosts of 10 series each and five of them missing, confirming `sum(rate(x[1m])) < n` took 2.4 s in one process. So a rule on four times the series would never have been confirmed, and a few dozen at once would have filled the queue.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Confirming](one-hosts-gap-sways-a-minimum.md) evaluated the rule again on all its raw samples, in one place. It was left out after 10 s, or 30 s in the queue.

**Fix.** Where summaries have answered, only the producers with gaps are read. Each part of the rule is evaluated on those twice, as saved and as filled, and the one result is exchanged for the other in the merged summaries. That takes 17 ms in the same fleet, and 0.4 s with 2,000 hosts missing, so it is done however long the rule has waited. Sketches, and a minimum or maximum that was a missing host's, give a rough outcome, which stands only if raw samples cannot be had. Samples that only show a trend no longer count against the limit of 2 million. [A little is left](alerts-that-cannot-be-confirmed.md).

**Test.** `TestOneMissingHostRaisesNoAlertThoughTheExactPathIsBusy` in `internal/ruler`. `TestAReadingIsAlikeFromSummariesAndFromRawSamples` in `internal/query` holds the two ways together on random queries.

**Cost.** A rule that has waited 30 s can take its worker for up to 10 s more. If one takes over half a second, no such rule is confirmed for a minute. While a rough outcome stands, a missing host's fading minimum can hide a host that is truly low. The page is then `VouchRulesUnknown`, until that has faded.
