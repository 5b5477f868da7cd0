# A remote write that a restore has lost leaves its lookback clean

**How it showed.** A job remote-wrote one sample, and no marker, in the time that a restore lost. From 12 s after the restore its sum was clean and empty, though the lookback reads that time.

**Found by.** A tester of recent fixes to the roster.

**Cause.** The warning runs on for a lookback only in shards that know of an OTLP sender. Remote writers without markers end the same way, and an OTLP sender that first came in the lost time is not known.

**What was tried first.** Dropping that condition. Every answer then warned for five minutes after any restore, even a `rate` whose window was past the lost time, and the warning gave a time that was not lost.

**Fix.** The roster keeps only the time that was lost, and guesses at no protocol. A query warns if its windows or its lookbacks reach that time, or those of the rules behind it. So instant selectors warn for five minutes after a restore, and ranges only as long as they read the lost time.

**Test.** `TestAnAnswerWhoseLookbackReadsTheLostTimeWarns` and `TestAStepWhoseLookbackHasLostTimeWarnsOfIt`.
