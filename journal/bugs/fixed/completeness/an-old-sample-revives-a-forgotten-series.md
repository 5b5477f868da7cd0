# An old sample revives a series that is forgotten, and its host is named

**How it showed.** A request of three hours ago was sent again. Its host was then named as `down`, and the 15 minutes after the request were withheld. Once the series had lapsed, five minutes stayed withheld. No value that was shown changed.

**Found by.** The independent check of the promises. Until [series were forgotten after two hours](../../../runs/platform.md#churn), this took a heavy producer or a server short of memory.

**Cause.** The series gets a new column. A lane learns from a replay that is over 90 minutes old, since replicas that have dropped different samples for room must still agree. So the lane sees a series that stops without a marker.

**Fix.** Up to its producer's newest forgotten sample, a replay is dropped if the store has it and the log says that every replica's does. That alone left a retired pod waiting for series
that had no sample, so those end at once. A replay of what the retention has dropped [is refused](../storage/samples-below-the-floor-were-acknowledged.md).

**Test.** `TestAnOldRequestThatIsSentAgainRevivesNoSeries` in `internal/query`, and `TestForgettingEarlyChangesNoAnswer` in `internal/query/coverage`.
