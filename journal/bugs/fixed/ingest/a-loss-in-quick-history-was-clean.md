# A lost scrape was clean in imported history with a short interval

**How it showed.** Twenty series at 5 s each lacked one sample, and were imported. With a jitter of 3% two of the losses were not named, and with 15% eleven.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A pusher may drift, so a gap of under 10 s more than its interval is named only if it is nearly a whole number of intervals. That held for imports too, which state their intervals.

**Fix.** Where an import states the same interval on both sides of a gap, three quarters of it more than that is a loss.

**Test.** `TestALossIsNamedInQuickHistoryThatJitters`.

**Cost.** It takes format 5. A scrape that was so late is named in history, as it already was at longer intervals.
