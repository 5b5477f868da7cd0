# Series that a limit refused withheld groups that have no samples

**How it showed.** In fleet 6700424, series were refused by a limit and then ended. One of their sender's queues stalled just afterwards, and their groups were withheld for five more minutes. With a second job, or a target's own timestamps, one untidy fleet in 300 failed likewise.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** An absence did not say that a stale marker had closed it. It described the refused series of all jobs together, so one job seemed to have another's metrics. A series went on being named once it was taken, if it had its target's timestamps or came with a first scrape. And with no aggregation, a refused series was taken for its namesakes that had ended.

**Fix.** An absence says whether its series were followed to their next sample, and each job has absences of its own. The first sample that is taken ends any series' refusal.

**Test.** `TestWhatFollowsARefusedSeriesDecidesHowLongItIsMissing` and `TestSeedsOfAFleetThatOnceFailed`. The untidy fleets have the trouble `limits` again.

**Cost.** It takes format 5.
