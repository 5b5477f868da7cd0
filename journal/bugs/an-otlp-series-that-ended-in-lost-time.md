# An OTLP series that ended in lost time kept an older value

**How it showed.** A sender's backlog was acknowledged after a backup, and had the last four samples of a series. From 46 s after the restore, `sum by (instance)` was clean with the backup's last value.

**Found by.** An independent test of recorded histories. Its checker allows this for samples that are dated from 30 s before the backup on, and these were 67 s older than that backup.

**Cause.** An export ends a series without a marker, so its last value stays in the lookback for five minutes. The series is named only until the first export that lacks it, and a plain selector warns of lost time only for one interval more.

**Fix.** If the first export after a restore lacks a series, and exports are missing before it, the series is named for a lookback. As for remote write, that counts against no group.
Warning every plain selector for five minutes was weighed, and would have named answers that lack nothing.

**Cost.** Queries of such a series warn for five minutes.

**Test.** `TestAnOTLPSeriesThatEndedInLostTimeIsNotClean`.
