# A healthy target that moves from a collector to a slower Prometheus can be named as a gap in every interval

**How it showed.** A collector at 5 s and a Prometheus or a pair at 15 s shared a target for 30 s, and the collector let it go. Nothing failed. In 5 of 16 cases the host was then named for two thirds of each interval, live and in the history, and still was when the run ended, eight intervals later. No answer was wrong. At equal intervals, none of 32 was named.

On `79cd8899` the naming stopped after about two intervals, but that build left short clean holes.

**Found by.** A tester of the last fixes.

**Cause.** It was not found. The series seems to be held to the collector's interval. `8f53ca1d` is suspected, but it was not bisected.

**At first.** None was tried, for lack of time. Going back would trade this for a wrong answer.

**Fix.** Each sender's lane has an interval of its own.

**Test.** `TestAHealthyTargetThatMovesToASlowerPrometheusIsNotNamed`.
