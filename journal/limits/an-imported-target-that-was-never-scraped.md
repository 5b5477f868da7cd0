# A target whose collector stops before its first scrape is not named for long, though its history is imported (a limit)

**How it showed.** In untidy fleet 31000989, a host that pushed one job got a collector for another. That was stopped for half an hour, before its first scrape and before the cluster had heard from it. The second job's history was then imported.
Seven minutes later, an answer lacked that job and did not name the host.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** The cluster knew those series only from the import. Such a series [ends after 5 minutes](../../docs/absence.md#when-a-series-has-ended) while the rest of its producer carries on. The simulation's ledger knows that a collector was meant to scrape them, and so expects them for as long as that is away.

**Fix.** None. Nothing that the cluster has received tells this from the history of a job that was dropped, and that must not be named for good.

**Test.** `TestAnImportedJobWhoseCollectorNeverCallsEndsLikeADroppedOne` shows that both histories send the same bytes, and pins the answer.
