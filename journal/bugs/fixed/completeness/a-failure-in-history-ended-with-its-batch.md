# A failure in imported history or a backlog was named only until the end of its batch

**How it showed.** Of 300 random histories that were imported, 9 had a clean step inside a failure. The series was no longer among the live ones, and the failure crossed the end of a slice.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A late zero of `up` speaks only until the next scrape, so the series was taken to have ended there. The next batch made the failure longer, but only markers from its own times were read again.

**Fix.** A failure that grows has its markers read again from its start.

**Test.** `TestAFailureInABacklogIsNamedForAsLongAsItLasts`, and `TestRandomHistoryIsNamedWhereItLacksSamples`, which has histograms, churn, jitter and two queues.

**Cost.** It takes format 5.
