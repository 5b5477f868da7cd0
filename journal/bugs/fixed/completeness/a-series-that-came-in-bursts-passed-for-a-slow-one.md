# A series that OTLP exports had in bursts passed for a slow one, and its losses were clean

**How it showed.** Exports left a series out twice for equally long. An export that was lost just after its second return was then named for the other series, but not for that one. After a single return, three losses in a row could be taken back.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The time for which a series was left out is kept, since the same time again is a slow metric's interval. It was still kept when the series had been in the very next export, and it stood in for the interval that the series is held to.

**Fix.** It is dropped once the series is in two exports in a row.

**Test.** `TestALostExportIsNamedJustAfterASeriesIsBack`.

**Cost.** It takes format 5.
