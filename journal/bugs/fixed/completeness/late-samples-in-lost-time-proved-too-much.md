# Late samples in the time that a restore had lost were taken for more than they showed

**How it showed.** After a restore, pushed series that had ended stayed `absent` for five minutes. And a pusher lacked a sample of the lost time, and was not named.

**Found by.** An independent tester, with recorded runs through a restore.

**Cause.** The sender had repeated an old request after the restore. The series then counted as heard since, so [its lost marker](a-restore-loses-a-pushed-marker.md) was not suspected. Nor was that of a series with one sample.
The unnamed pusher also sends extra samples between its turns, and each made good an interval of the gap. The records of those runs are gone, so this cause was found by reading, and shown by a test.

**Fix.** That of the first was undone, and it is [still open](a-repeat-after-a-restore-withholds.md). A remote-written sample that comes out of order makes good lost time only if it is on one of the series' turns.

**Test.** `TestALateSampleBetweenTurnsMakesGoodNoneThatARestoreHasLost`.

**Cost.** A pusher that drifts, and sends its backlog after newer samples, stays named for the lost time. Answers warn of that time anyway.
