# A remote write that a restore has lost leaves its lookback clean (open)

**How it showed.** A job remote-wrote one sample, and no marker, in the time that a restore lost. From 12 s after the restore its sum was clean and empty, though the lookback reads that time.

**Found by.** A tester of recent fixes to the roster.

**Cause.** The warning runs on for a lookback only in shards that know of an OTLP sender. Remote writers without markers end the same way, and an OTLP sender that first came in the lost time is not known.

**Fix.** None has been tried. Without that condition, every answer would warn for five minutes after any restore, and remote read would refuse those minutes by default.

**Test.** `TestAnAnswerWhoseLookbackReadsTheLostTimeWarns` is expected to fail.
