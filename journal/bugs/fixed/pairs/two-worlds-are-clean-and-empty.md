# Two worlds with a second sender are clean and empty

**How it showed.** In two worlds, a clean answer lacked a series for a few seconds in which one sender had it: `replica:el replica:ld,phase=7 counter=1`, and `collector:do,lag=25 replica:eo,phase=3 delete=65 upto=200 counter=1`.

**Found by.** The developer who tried to fix [a late sender of an ended series](../../../limits/a-late-sender-of-an-ended-series.md).

**Cause.** In the first, one replica's marker hid the rest of the other's last turn. In the second, the splice published no marker, because the value before it had been deleted. The roster finds what answers lack by the published markers.

**Fix.** The rest of that turn is named. A series ends by a marker even if its last value is deleted, as it does with one sender.

**Test.** `TestAnothersEndingHidesNoValueOfAReplicaInACleanAnswer` and `TestASeriesEndsForAPairThoughItsValuesWereDeleted`.

**Cost.** When one sender ends a series that another still has, its host can be named until the other's next turn, which is about an interval. A series whose last value was deleted keeps one more marker. Speed was not measured.

**What is left.** In 4 of 2,500 worlds of the family `deletions`, some seconds of the deleted time are named as a gap. So they were before.
