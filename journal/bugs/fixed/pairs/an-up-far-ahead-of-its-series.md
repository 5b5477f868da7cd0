# Answers did not wait for a replica whose `up` was far ahead of its series

**How it showed.** A collector and a replica scraped one target every 10 s. The replica's `up` came 25 s before its other series, and the collector removed the target.
For about 10 s, clean answers had the collector's last values, up to 18 s old. The replica's scrape of 90 s was then added, below a watermark that had been clean.

**Found by.** A developer, in the worlds.

**Cause.** A collector sends a removal's markers 1.1 intervals after their time, and goes on sealing meanwhile. Until they came, its lane was taken to cover the series, and so excused the replica's overdue ones.

**Fix.** A collector makes good no overdue series of a live pusher from a turn that it has sealed without a sample.
Doing so for a wholly silent pusher too named a punctual host in seed 68 of the simulation.

**Test.** `TestAnswersWaitForAReplicaWhoseUpIsFarAheadOfItsSeries`. An answer from before that turn [can still be revised](a-late-queue-revises-an-answer.md).

**Cost.** A target that a collector removes while a queue of its other sender is overdue is named an interval sooner.

**Once listed as:** Answers may not wait for a replica whose `up` is far ahead of its series.
