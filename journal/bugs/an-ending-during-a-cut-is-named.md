# A series that ends while a pair's leader is cut off has its host withheld (open)

**How it showed.** A pod was replaced while the leader was cut off for 46 s. Both replicas sent every scrape and marker. After the backlog, its sum was withheld from the leader's last scrape before the cut, and for an interval after the ending.

**Found by.** A tester, on real processes.

**Cause.** The standby's scrape ends the series for the silent leader too. The leader's first late value then passes for a return, though it is from before that ending. So the time before it counts as away. The series is also presumed to go on past the ending, and the leader's own marker does not take that back.

**Fix.** None yet.

**Test.** `TestAPodThatIsReplacedWhileTheLeaderIsCutOffIsNotNamed` is expected to fail.
