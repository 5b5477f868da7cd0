# Retracting thousands of OTLP start zeros slows their exports (open)

**How it showed.** 3,000 services restarted, and each old process's last export came after the new one's first. That round retracted 9,000 zeros, and took 21 to 48 s where a plain one took 3 s.

**Found by.** An independent tester, on real processes.

**Cause.** Each retraction is a deletion in the raw store, which starts a new head.

**Fix.** Since those runs, a read goes only through its own bundle's tombstones. One run then took 6.6 s against 0.7 s.

**Test.** `TestRetractionsDoNotLeaveAHeadEach`, which is expected to fail, shows the cause. Only a timed run shows the delay.
