# A real pair's answer was refused for a second, though one replica had every scrape (open)

**How it showed.** `TestARealPairSurvivesAFailoverAndARelabelling` got a 503 at two times, half a second apart, at which both replicas agreed. It reported no wrong value.

**Found by.** The full tests of `ae188440`, under the race detector. The run before, on the same product code, had passed.

**Cause.** Not traced. The last repairs of pairs name a target in more cases, and are the first suspect.

**Test.** That one, which fails only sometimes, and is unchanged. No test shows this reliably.
