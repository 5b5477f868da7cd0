# A silent host that had two collectors with copies of one folder can be withheld a step early

**How it showed.** In seed 29004816 of `TestSeeds`, such a host was cut off. A step for which one of its collectors had sealed was withheld, with `min_coverage=1`. No answer was wrong.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** The two fence each other, and the newest scrape had come as a resend, for which no seal speaks. Its series were then judged by the 7 s between the two collectors' scrapes, so the next was due half a second before the seal.

**Fix.** None. The shard cannot tell whose seal it was, and believing it could hide a scrape that the other collector has lost.

**Test.** `TestAHostWithTwoCollectorsIsCompleteUpToItsSeal` in `tools/sim`. That seed has passed since the roster's write side was replaced. Which change mended it was not traced.
