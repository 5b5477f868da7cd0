# A target that is removed just as one of a pair restarts can page as dead

**How it showed.** A pair scraped 60 pods every 15 s. They left discovery, and 3 s later one replica was restarted. 13 stayed named as absent, though the other had sent its stale markers. In simulated time such a pod pages as dead ten minutes later. Version 0.2 leaves them absent too.

**Found by.** A tester of the fixes for moves.

**Cause.** A standby's sample is dropped if it is within half an interval after its series' newest, since both stand for one scrape. That goes for a stale marker too. The followed replica would send its own two intervals later, but has been stopped by then.

**At first.** None. Keeping such a marker until the series is late was tried, in 200 simulated runs. The pods that were still named after 70 s fell from 111 to 16. But where the standby's scrapes failed just as the other died, 19 of 200 were clean and absent for a time, and none had been before. So that traded a false page for a wrong answer.

**Fix.** [Ending on proof](../../../decisions/completeness/ending-on-proof.md): the other replica's markers are kept. The silent one gives no zeros of `up` from then on, and lapses after five minutes.

**Test.** `TestATargetThatGoesAsOneOfAPairRestartsIsNotNamedAfterwards`.
