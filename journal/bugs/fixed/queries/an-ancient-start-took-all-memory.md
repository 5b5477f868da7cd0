# A range query for a time before 1678 took all memory

**How it showed.** One request with `start=-10000000000` took a server with `--memory 1GiB` past 3 GiB in seconds. An instant query for that time was answered with a sample dated 584 years later.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus's engine counts time in nanoseconds, which wrap. The results cache then made room for every step up to the misdated points.

**Fix.** The one place that hands a grid to that engine refuses steps that would wrap, in either direction.

**Test.** `TestATimeThatTheEngineWouldMisdateIsRefused`.
