# Series that a limit refused withhold groups that have no samples (open)

**How it showed.** In fleet 6700424, series were refused by a limit and then ended. One of their sender's queues stalled just afterwards, and their groups were withheld for five more minutes.

**Cause.** A refused series has no place in the roster, so it is taken to go on missing for as long as its producer's other series do. The absence does not say that a stale marker has closed it. It also keeps only a rough description of its series, which can match a group of another job.

**Fix.** None yet. It names too much and never too little, and telling the two apart needs more state in every absence.

**Test.** `TestASeriesThatWasRefusedAndHasEndedIsNotWithheldWhenAQueueStalls`, which is expected to fail.
