# A cluster that is short of cores may never make up the backlog of pairs (open)

**How it showed.** 2,400 hosts began to push through eight pairs of Prometheus-like senders to three servers on two cores. The senders fell behind while their series were being made, and after two minutes still got almost no push through.
The same cores carry 5,000 hosts from single senders. It showed both before and after [their fix](a-backlog-sustains-itself.md).

**Found by.** The developer of that fix, with the judge's `--pairs`.

**Cause.** While the queues of two replicas are behind by different times, the choice of whose samples to publish reads the saved ones back, series by series. The verdict then compares the replicas' views for each metric.
In a profile, these took over half of the servers' time. Gathering a record's pieces spares neither.

**Fix.** None yet. No run has shown what happens to pairs that are calm before a gap.

**Test.** `TestAPairsBacklogReadsNoMoreSamplesThanItsPunctualScrapes` is expected to fail. It shows the reads, and not the overload.
