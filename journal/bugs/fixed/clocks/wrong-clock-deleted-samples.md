# A clock that was briefly a month ahead deleted every sample, and stopped the cluster for a month

**How it showed.** A single server booted with its clock 30 days ahead for 5 s, or the time server of three was for 75 s. The cluster took that time, the retention deleted everything, timely pushes got 400, and with the clocks right again it waited for that time to come.

**Found by.** The outside review of 0.2.

**Cause.** After a reboot any later time was taken at once, and a jump of any size was followed after a minute.

**Fix.** The further a jump, the longer it must last: a minute for each hour while the servers run, and a minute for each day after a reboot, when they may well have been off. Meanwhile they refuse with 503, and go on as soon as the clocks are right. Servers share the last time that they know of, so an empty one cannot lead the others ahead. A jump that is followed in the end is remembered, and does not count towards the age at which files are deleted.

**Test.** `TestAFarJumpIsNotFollowedSoon` and `TestAClusterThatWasOffComesBackWithALeap` in `clock`, and `TestALeapOfTheClockDeletesNothing` in `storage/rawstore`. All of it rests on the clock's file, which `TestAServerReadsTheClockThatItHasSaved` in `server` holds to its format.

**Cost.** A cluster that was wholly off waits before it serves, for a second for each minute of the first hour and a minute for each day, and one that was wholly suspended for hours waits a sixtieth of that time. The runbook says how to skip the wait. It also keeps samples longer by the time that it was off. The clock's readings and its file have new fields, which older builds ignore.
