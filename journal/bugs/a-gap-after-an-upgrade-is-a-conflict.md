# After an upgrade from 0.3, a gap makes a pair's clean past a conflict (open)

**How it showed.** A pair failed over on 0.3, and a counter was reset. Soon after the upgrade, both replicas lost 100 s, or the earlier backup was restored. That reset was then named as a `conflict`, and once a point was withheld.

**Found by.** An independent test on real processes.

**Cause.** By reading, the converted lane has both replicas' old samples. A long gap has `judgeSchedules` read back into them, and find two schedules.

**Not fixed.** No fix was tried.

**Test.** None.
