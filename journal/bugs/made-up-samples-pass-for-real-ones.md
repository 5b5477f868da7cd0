# Samples that Vouch made up pass for real ones (open)

**How it showed.** An OTLP restart can fake a spike, and a removed OTLP target pages as dead. A stalled series can be ended, and its real sample refused. Archives resample sent series. A team's OTLP export is never whole.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Start zeros, `target_info`, own stale markers and archived points are judged like what a sender sent.

**Fix.** None yet.

**Test.** None yet.
