# A target that a pair could not scrape was a clean zero

**How it showed.** Two Prometheus servers scrape one target, which goes down. In one simulated pair in fourteen, some of its series were clean and absent for the whole failure, though `up` was 0. A failure for one replica alone left a clean hole until the other's next scrape.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Each series follows the replica that sent it first, or that took it over. So a marker can be from one replica's scrape while the saved `up` is from the other's, up to an interval later. The marker's own `up` was dropped, and the marker read as an ending.

**Fix.** The time of a zero that is dropped is kept as a failure, like a gateway's word. A failure of the saved `up` also covers the other replica's markers of the interval before it.

**Test.** `TestAPairsFailureIsNamedWhicheverReplicaASeriesFollows`.

**Cost.** It takes format 5. When such a series ends, answers wait 7.5 s for a zero. If that is later still, the marker is an ending until either replica's zero comes.
