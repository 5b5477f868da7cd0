# An OTLP series that ended in lost time kept an older value

**How it showed.** A sender's backlog was acknowledged after a backup, and had the last four samples of a series. From 46 s after the restore, `sum by (instance)` was clean with the backup's last value.

**Found by.** An independent test of recorded histories. Its checker allows this for samples that are dated from 30 s before the backup on, and these were 67 s older than that backup.

**Cause.** An export ends a series without a marker, so its last value stays in the lookback for five minutes. The series is named only until the first export that lacks it, and a plain selector warns of lost time only for one interval more.

**Fix.** If the first export after a restore lacks a series, and exports are missing before it, the series is named for a lookback. As for remote write, that counts against no group.
That was too little, as another tester showed on real processes. A series that began or came back in the lost time, or that a short job sent then, is in no backup as open, and its answers were clean and wrong.
So a shard that knows an OTLP sender now warns for a whole lookback after a loss. That names nobody, withholds nothing and holds no page. A shard whose only OTLP senders came in the lost time still warns for just one interval.

**Cost.** With OTLP senders, answers about the five minutes after a restore warn, and a default remote read of them is refused.

**Test.** `TestAnOTLPSeriesThatEndedInLostTimeIsNotClean`.
