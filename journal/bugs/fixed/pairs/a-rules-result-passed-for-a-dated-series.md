# A pair's recorded series and alerts passed for a kubelet's

**How it showed.** With a recording rule that keeps its targets' labels, hosts held the watermark, or both replicas' results were shown: a clean rate of 74,512 for 100. After a failover none of the survivor's results was shown.
With the alert `up == 0`, a dead host stopped all answers, and the end of its `ALERTS` was named as a failed scrape.

**Found by.** Two independent tests with real pairs. The generated worlds had no rules.

**Cause.** A young rule's result is off the turns of its `up`, so its lane took it for a series that its target dates. Such a one is in no turn, and its own target had no `up` that could give it one.

**Fix.** A result is never dated, and an alert's marker is an ending. What format 8 has taken for dated is taken back at its next sample.
A result whose name has no colon is known once two senders have it at exactly one interval and at different times. It then becomes a target of its own. That costs a look at the lanes for each dated sample whose gaps are even.

**Tried.** Going by the name alone left a quarter of the generated failovers of such a series with a result twice, a hole or a needless name.

**Test.** `TestAPairsResultsAreShownOnce`, `TestPairsThatReadAMixedPage`, and the script `pairs/alerts.txt`.

**With the other fixes of pairs,** 5,134 worlds of a new seed have no wrong answer, and 88 name a host needlessly, as before. Of 300 worlds with rules, alerts and mixed pages, 148 were wrong or held the watermark, and none is now. Needless names there fell from 11 to 2.
`BenchmarkAdmit` with two senders took 112 to 179 ns a sample under the old rules, and 113 to 192 under the new. In 50 pieces it was 187 to 307, and 195 to 300. Those are three alternated runs on a busy machine, which would hide a small cost.
