# Untyped gauges hid whole scrapes at a failover

**How it showed.** After a rolling restart of a real pair, a Pushgateway's `up` was hidden for three scrapes. The recorder hid scrapes in four runs of nine.

**Found by.** A tester, on real processes. One run of mine did not repeat the first symptom, so that cause is inferred. A generated copy of the recorder's pairs hid a scrape in 69 of 200.

**Cause.** Remote write 1.0 sends its types apart from the series, so only one shard has them. A gauge that has risen, and fallen once at most, passes for a counter, and so does any young one. If it fell at the seam, it seemed to fake a reset. That used to hide one series, and now hid the turn.

**Fix.** Only two scrapes that were read in the wrong order can fake a reset. A sure counter that fits and has moved shows the order, and the untyped series are then not judged. Without one, an untyped series that keeps rising does. That left 5 of 200.
Two lanes that have lately read a counter in step are ordered by their clocks, also if each has missed a restart. With that, 15 of 600 hide a scrape that is named, nearly all at [a target that restarts](a-standby-with-no-sign-of-a-reset.md).

**Not taken.** Hiding only the doubtful series would tear the scrape. Publishing it and naming the seam would let a counter fall that no sender saw fall.

**The price.** If two scrapes overlap, an untyped counter can be out of order while every sure one is in order. That fall is shown.

**Test.** `TestASureCounterShowsTheOrderOfScrapesForTheUntypedSeries` and `TestAPairWithSpellsOfTroubleShowsEveryScrapeThatEitherHas`.
