# The collector's tests now and then crashed the race detector

**How it showed.** About one run in ten of the scraper's tests with `-race` died of a segmentation fault in the runtime's `maybeRunChan`.

**Found by.** The project's own tests or fault scenarios.

**Cause.** With fake time, a timer that is due at once is run by the goroutine that waits for it, under a context of the race detector that the whole test shares. Two goroutines did so at the same time. The tests' cluster set such a timer for every request.

**Fix.** `pause.For` and `pause.Until` set no timer for no time, and the tests' cluster uses them. Nor does an uplink's lane, which did so as it started.

**Test.** The scraper's tests, repeated with `-race`.
