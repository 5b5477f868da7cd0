# An OTLP series that ended in lost time keeps an older value (open)

**How it showed.** A sender's backlog was acknowledged after a backup, and had the last four samples of a series. From 46 s after the restore, `sum by (instance)` was clean with the backup's last value.

**Found by.** An independent test of recorded histories. Its checker allows this for samples that are dated from 30 s before the backup on, and these were 67 s older than that backup.

**Cause.** An export ends a series without a marker, so its last value stays in the lookback for five minutes. The series is named only until the first export that lacks it, and a plain selector warns of lost time only for one interval more.

**Not fixed.** Two ways were weighed, and neither was built. Naming the series for its lookback would withhold its groups for five minutes after a restore, where two are promised. Warning every plain selector for five minutes is what `TestLostTimeIsNamedEvenForSeriesThatWereNeverSeen` forbids.
A warning for only the queries that select such a series would do. That needs the catalog to say which series ended without a marker, right after an absence with the reason `Lost`.

**Test.** `TestAnOTLPSeriesThatEndedInLostTimeIsNotClean`, which is expected to fail.
