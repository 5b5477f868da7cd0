# A metric that only some OTLP exports have was never missed

**How it showed.** While its whole producer was silent, a metric that came with every sixth export was a clean 0.

**Found by.** The outside review of 0.2.

**Cause.** The next export left it out, which ended it after each sample. So it never learned its interval.

**Fix.** A series that comes back twice after the same time has that interval. Exports do not leave it out before it is due.

**Test.** `TestASeriesThatKeepsReturningToExportsIsMissed`.

**Cost.** It takes format 5.
