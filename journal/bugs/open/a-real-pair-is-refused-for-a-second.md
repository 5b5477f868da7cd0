# A real pair's answer was refused for a second, though one replica had every scrape (open)

**How it showed.** `TestARealPairSurvivesAFailoverAndARelabelling` got a 503 at two times, half a second apart, at which both replicas agreed. It reported no wrong value.

**Found by.** The full tests of `ae188440`, under the race detector. The run before, on the same product code, had passed.

**Cause.** That run was not traced. A review saw the test fail 15 of 93 times on crowded cores, and its causes are fixed: [a gauge](../fixed/pairs/one-gauge-hid-a-failovers-scrapes.md), [a scrape out of turn](../fixed/pairs/one-odd-scrape-made-a-replica-a-conflict.md) and [a reload's markers](../fixed/pairs/a-reloads-marker-changed-a-clean-answer.md).
It stays open until the test has passed 100 times running on such cores. One clean count of 0, as the test began, never came back.

**Test.** That one. It now prints the certificates and each replica's samples. It also asks whether a replica had the scrapes around a time before it demands a clean answer, since both can time out. No test shows this reliably.
