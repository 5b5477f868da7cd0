# An import could end before its test killed it

**How it showed.** `TestHistoryComesInFromPrometheusAndGoesOutByRemoteRead` failed once in CI, and the line that failed was cut from the log. It then passed 18 times under the race detector on a busy machine.
With a quicker binary, built without the detector, it failed 5 times in 40. Each time the second import did not say "Carrying on from". No run had a wrong answer or a lost sample.

**Found by.** The project's own tests or fault scenarios.

**Cause.** The test looked every 100 ms for the import's first line of progress, and then killed it. Since slices have grown, all the rest of that import takes 47 to 85 ms.
So it sometimes ended first, and rightly removed its bookmark. That CI failed in this way is an inference.

**Fix.** The import goes through a front that saves the first request after the bookmark, and answers none. So it is always killed in the middle, and with samples saved that its bookmark does not know of, which used to be chance.
The other test that interrupts an import counts requests, and has no such race.

**Test.** The same one.
