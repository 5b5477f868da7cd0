# Some refused samples named nobody

**How it showed.** Sums were clean without a scraped series that had `__sender__`, or that had always been dated over ten minutes ahead. So they were without the new series of a team's oversized push.

**Found by.** Independent tests on real processes.

**Cause.** The shard did not count the first refusal as a limit. Prometheus's scrape loop drops the second before the collector sees it, and the collector could only guess among the series that it knew.
The note of an oversized push had no way to say whose it was, so a team's was left out, lest it be in every team's answers.

**Fix.** The first is named as `limited`. The collector reads the second from the loop's debug log, and works out the labels that the loop would have given it. The note carries the team's selector.

**Cost.** The collector rests on one message of the library, which its test pins. Until a new target's first review, which takes up to a second, such a series is named without its job's `honor_labels` and `metric_relabel_configs`. The note has a new field in format 7.

**Test.** `TestAScrapedSeriesWithTheSendersLabelIsCountedOrNamed`, `TestSeriesThatHaveAlwaysBeenOverTenMinutesAheadAreNamedByTheirLabels` and `TestATeamsOversizedPushIsNamed`.
