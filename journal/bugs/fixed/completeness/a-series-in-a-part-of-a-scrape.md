# A series that goes just after a scrape was saved in part can be named for five minutes

**How it showed.** In simulated time. A collector was killed between two batches of one large scrape, and came back without its folder. A series that was in another batch than its `up` had gone meanwhile.
The healthy host was named as absent for five minutes, and answers that were given had the series' last value.
A lost folder does that with no divided scrape too, if a second collector scrapes the same target without the series, or if its target dates the series and its `up` is another producer's.
A tester who checked every promise found one more way: a collector runs on its folder, then on an empty one, and then on its own again, and a series has gone at that last restart.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [The shard marks a series](series-that-goes-with-a-lost-folder.md) only if its last scrape is also, to the millisecond, that of an `up` or another series that goes on. Here the two differ by the scrape that one of them has lost, or the `up` has gone on with the second collector. A series that its target dates is known only to the second, which is too little without an `up`.

**At first.** None. Letting the witness's last scrape but one count too took such runs of `FuzzAForgetfulCollectorLeavesNoCleanAnswerShort` only from about 120 to 70, of 500. A series whose witnesses were all in the lost part has none.
Only its labels are then left to say which target had it, and they can point to the wrong one. A wrong marker gives a clean answer that is short, while this only names too much.
The older folder's stream never ends the series of one that came after it. That one may be a twin which is cut off and still has them, and [ending those gave clean answers that were short](the-shard-marked-a-series-that-was-alive.md). A twin that was down for all of the other's life sends just the same.

**Fix.** [Ending on proof](../../../decisions/completeness/ending-on-proof.md): a whole scrape ends what it lacks, also for the lane of a collector that it has replaced.

**Test.** `TestASeriesThatOnlyAPartOfAScrapeHasIsEnded`, `TestASeriesWithNoWitnessIsEnded` and `TestASeriesThatGoesAsAnOlderFolderReturnsIsEnded`.
