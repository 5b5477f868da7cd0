# A move from Prometheus 2 withheld histograms

**How it showed.** From the collector's first scrapes until five minutes after Prometheus had stopped, `histogram_quantile` was refused if a bound was a whole number: 31 of 34 answers.

**Found by.** A tester who followed the guide on real processes.

**Cause.** Prometheus 2 sends `le="1"`, and a collector or a Prometheus 3 `le="1.0"`. Answers rightly showed one of them. But the other counted as missing: first as kept out, and then as overdue.

**Fix.** Series of different senders that differ only in how `le` or `quantile` spells one number are one reading. Neither is named for a time in which it is out of answers, and the other is in them and whole.

**What stays.** A rate over the change is in two parts, which can lack an interval between them, as after an upgrade of Prometheus itself. So that moment is named, but counts against no group.

**What was rejected.** Respelling at the gateway would rename the series of everybody who stays on Prometheus 2.

**Test.** `TestAHistogramThatMovesFromPrometheus2IsNeverWithheld`. A bound that really differs is still named there, and so is the collector's death.
