# A collector that was stopped just after an outage left its spool unsent

**How it showed.** In a check of the promises, a collector was stopped 2 s after the servers had come back. Twelve of its scrapes were never saved, since it was not started again. They were in its spool.

**Found by.** An independent check of the promises.

**Cause.** It has 3 s to deliver what it holds, and spent them waiting for its next retry, which is up to 6 s after the last.

**Fix.** Being told to stop ends that wait.

**Test.** `TestACollectorThatIsStoppedJustAfterAnOutageDeliversItsSpool`.
