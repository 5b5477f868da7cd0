# Three wrong worlds of new seeds

**Found by.** The enumeration of worlds, on the seeds 11001 (24,654 worlds) and 11002 (7,950). All three fail at `46ae9285` too.

| how it showed | cause | fix |
| --- | --- | --- |
| A clean answer lacked a series that an import had: `import:ldr,lag=0 replica:rll,phase=7,every=5` | The import's last scrape had new labels. One batch had the old `up` and the new, so its interval was never learned, and the live sender's shorter one said how long its value stands. | A contender whose `up` is new has the interval of its former one. |
| One failed scrape had two `up`s: `import:ffo,phase=5 replica:ddo,phase=3,joins=1 replica:fdo,phase=7,joins=1 counter=1` | The import's turn was rightly passed over. Its next turn then extended its term, and the copy took all since the last. | An import's term does not grow over another's `up`. |
| A cut ended early: `replica:oodo,joins=1,lag=25 replica:fdfo,phase=7,joins=1 count=1 wide=3 spread=5` | A value that filled a hole was ended at the very time of the next scrape, whose late piece had to delete that marker. | The marker goes a millisecond sooner. |

**Test.** `TestABacklogFillsItsHoleAndChangesNoCleanAnswer` has all three.
