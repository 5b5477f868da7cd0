# Five tests could fail though Vouch was right

**How it showed.** CI failed now and then in `TestQueriesAndRulesOnHealthyShardsOutliveAnotherShardsMajority`, `TestAFolderFromAnotherHistoryIsNeverResumed` and two trials of `TestTheInterface`. The scenario `twins` once found a gap where it saw no scrape missing.

**Found by.** The project's own tests or fault scenarios.

**Cause.** A learned instant query is answered at the last step of its grid, up to 15 s back, and its cut fixes that watermark for either source. Two tests looked there for a newer sample.
One trial waited for a change on one server and then asked another. `vouch recover` asks to be run again if a server has only just come into touch, and the test did not.
In `twins`, the new collector's first batch can overtake the old one's last. The gap is real at that cut, but the check went by the samples at the end.

**Fix.** Cuts are taken from raw samples, and `leftOut` waits for a step. A trial waits for a change on all three servers, and then holds each of them to every check. `recoverFrom` tries again after that one message, and no other.
The check of gaps excuses the time between a scrape that one twin may have in hand and a later one by the other. Before, a frozen twin excused a gap at any time.

**Test.** With its query declared beforehand, the first test failed 4 of 4 runs before, and passed 10 of 10 after. `TestATwinExcusesOnlyAGapThatItHasOvertaken` has the bounds of the excuse. With one server stopped for nine tenths of the time, the trial's two steps failed as they had in 2 of 100 runs before, and in none after. That server was up to half a second behind.
