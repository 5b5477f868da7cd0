# A standby's backlog changes a clean answer at a long interval, or if its host has two jobs

**How it showed.** Both replicas were cut off, and the standby was back first. A clean 180 became 215 on a host that is scraped every 60 s. A clean 75 became 83 on one with two jobs at 15 s.

**Found by.** A tester of [the fix that left it](a-standbys-backlog-revises-an-answer.md), on real processes.

**Cause.** `beforeStandIn` holds the seal only for intervals up to 40 s. It also works out one turn for each replica, from its newest sample, and so misses those of its other targets.

**Fix.** The seal is now held at intervals up to 60 s, which makes such a pair's answers up to 30 s older. At 60 s no cut was needed: a rolling restart changed a clean 240 to 280 on real processes. The last scrape of a backlog holds the seal too. Longer intervals and two jobs need a turn for each target.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). The seal no longer guesses what will be published. No other sender gets a time of which an answer may have been clean.

**Test.** `TestAStandbysBacklogRevisesNoAnswerAtALongIntervalOrWithTwoJobs`, `TestARollingRestartOfAPairRevisesNoAnswer`, `TestTheLastScrapeOfABacklogHoldsTheSeal`.
