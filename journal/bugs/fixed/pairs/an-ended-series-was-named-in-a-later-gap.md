# A series that had ended was named in a pair's later gap

**How it showed.** A metric was dropped, and half a minute later both replicas missed some scrapes. Answers about that metric named the host, which a lone sender's did not. A series that had ended by itself was named too.

**Found by.** An independent test of the operator's tools.

**Cause.** The tail of a term was named for every series of the target, since a backlog may bring any.

**Fix.** It is not named for a series that each sender had ended with a marker by then, and has not had since. This is behind the gate `EndedSeriesLackNothing`. If the series comes back, the gap is named as before.

**Cost.** None.

**Test.** `TestASeriesThatHasEndedIsNotNamedInAPairsLaterGap` in `internal/roster`.
