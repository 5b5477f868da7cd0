# `vouch compare` passes what it has not compared (open)

**How it showed.** A wrong import had every answer withheld, and the command exited with 0. It also called an alert the same that had fired for 90 s in Vouch alone.

**Found by.** Independent tests of alerts and of the guide to moving over.

**Cause.** No number of withheld items fails it. And a difference in a recorded name is excused by Prometheus's own results, on the strength of that rule's check, which looks at 240 steps of the range.

**Fix.** None has been tried. The rule should be checked at the steps that were excused.

**Test.** `TestCompareFailsIfItCouldCompareNothing` and `TestCompareFailsForAPageOfVouchAlone` in `cmd/vouch` are expected to fail.
