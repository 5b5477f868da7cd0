# A healthy pair can be named while series come and go

**How it showed.** Twelve series of one metric begin and end within fifteen intervals, and two punctual replicas send each sample up to 4 s late. In about 10 of 60 such runs a gap is named for an interval or two.
In `tools/worlds`, under 1% of the families `stalls`, `neighbours`, `intervals`, `unequal` and `trio` name a gap though one sender had every scrape. A few worlds of `via` and `neighbours` name a target that all have removed. No answer is wrong.

**Found by.** A test that was to show that [the check of one view](../../../decisions/pairs/one-view.md) names no healthy pair. It failed as often without that check.

**Cause.** In the three runs that were traced, one series ended and another began between the two replicas' scrapes. The splice takes that for a change of labels. It then hides a last value, or shows a little of each view, and that time is rightly named.

**Fix.** None yet. Replicas whose `up`s agree need not be held to one view at all. Not naming the time between two replicas' first values of a new series took 17 runs to 9.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). The verdict for a time is that of the sender which has the turn, so the replicas' series need not be compared.

**Test.** `TestAHealthyPairIsNotNamedWhileSeriesComeAndGo`.
