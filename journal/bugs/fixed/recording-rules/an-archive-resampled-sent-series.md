# An archive repeated or skipped samples that were still saved

**How it showed.** An edge sent six samples of 10 under a name that has a `vouch_retention`. `sum_over_time` became 300 as the steps were archived.

**Found by.** An independent tester, on real processes.

**Cause.** The archive has a point of each sent series at each step of the rule, and reads preferred those points to the saved samples.

**Fix.** An archived point counts only if no saved sample lies in the lookback before it.

**Test.** `TestAnArchiveNeitherRepeatsNorSkipsWhatIsStillSaved`.

**Cost.** A read of such a series takes five more minutes of raw samples. Once those have expired, the series has the rule's interval, as the manual now says.
