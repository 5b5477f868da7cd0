# A server that woke from a suspension made a collector drop its spool

**How it showed.** The scenario `suspend` lost a scrape of a healthy host, in one run of two. Its collector logged that its samples "were dated by a clock that has proved wrong". The host was named.

**Found by.** The project's own tests or fault scenarios.

**Cause.** The server had slept for 15 s, and was still cut off from the others. Its estimate of the cluster's time lacked those seconds, and it told that to a collector without doubt. A collector went by any one reply, and drops all that is not yet acknowledged if it proves to have been over 10 s ahead.

**Fix.** A server whose wall clock has gained on its estimate tells no time until it has asked most servers. One whose clocks both stood still cannot know. So a collector that has once heard the time goes back only after 5 s in which every reply was behind it.
It has since come to want [more servers' word](a-frozen-server-misleads-a-collector.md) too.

**Test.** `TestAServerThatHasWokenTellsNoTimeUntilItHasAskedTheOthers` and `TestACollectorGoesBackOnlyIfEveryReplyIsBehindItForAWhile` in `internal/clock`.

**Cost.** When the cluster's time really goes back, collectors follow 5 s later.
