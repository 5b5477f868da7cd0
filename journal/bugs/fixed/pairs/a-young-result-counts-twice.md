# A pair's young result without a colon counted twice

**How it showed.** One replica died after its first result. Both replicas' results were shown, and a clean `increase` was 1,526,064 for about 15,000, though neither replica's had fallen. A result that is short-lived, or a replica that has just joined, did the like. 0.6 does so too.

**Found by.** An independent test of pairs.

**Cause.** Such a result passes for a series that its target dates, until `hasOwnTimers` has three evenly spaced samples from both replicas. Replicas that evaluate in the same millisecond never show that. At a failover both senders' values were published, as if they had read the same series.

**Fix.** Nothing tells the two kinds apart by then, but nothing has to. Where each sender's values are whole seconds apart, and the senders have read no sample alike, their values meet as two scrapes do. One that leaves no hole stays hidden, and one that would fake a reset is hidden and named. See `publish/young.go`.

**Numbers.** Of 1,000 generated failovers beside a new result, 76 had a clean fall and 6 counted twice. Now none does. 231 are named somewhere, where 219 were.

**Cost.** At a change of hands, a read of each sender's values of such a series. A series that its target dates to the millisecond takes none.

**Test.** `TestAYoungResultIsShownOnce` and `TestAYoungResultFakesNoResetAtAFailover` in `internal/roster`.

**A bug of the fix.** An independent test of imports found that a real reset of a dated series hid two live samples at 39 of 80 hosts, where one sender had taken over from an import. The two had no time in common, so they passed for two rules. Senders whose times are all whole steps apart, to the millisecond, now count as one clock, unless they differ at a time that both have. `TestADatedResetAtAHandOverIsShown` shows it. A few such hosts still have one sample hidden and named, as in 0.6.
