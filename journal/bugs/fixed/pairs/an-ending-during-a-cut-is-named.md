# A series that ended while a pair's leader was cut off had its host withheld

**How it showed.** A pod was replaced while the leader was cut off for 46 s. Both replicas sent every scrape and marker. After the backlog, its sum was withheld from the leader's last scrape before the cut, and for an interval after the ending.

**Found by.** A tester, on real processes.

**Cause.** The standby's scrape ends the series for the silent leader too. The leader's first late value then passes for a return, though it is from before that ending. So the time before it counts as away. The series is also presumed to go on past the ending, and the leader's own marker does not take that back.

**Fix.** A remote writer's value from before such an ending takes that back, as its marker already did. The series is then simply overdue for it, until the rest of its backlog arrives.

**Cost.** None. The series is still named during the cut, since the leader may have it.

**Test.** `TestAPodThatIsReplacedWhileTheLeaderIsCutOffIsNotNamed` and `TestASeriesThatOnlyTheStandbyEndsIsShownOrNamedAfterTheLeadersBacklog`.
