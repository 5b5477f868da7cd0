# `vouch compare` passed what it had not compared

**How it showed.** A wrong import had every answer withheld, and the command exited with 0. It also called an alert the same that had fired for 90 s in Vouch alone.

**Found by.** Independent tests of alerts and of the guide to moving over.

**Cause.** No number of withheld items failed it. And a difference in a recorded name was excused by Prometheus's own results, on the strength of that rule's check, which looks at 240 steps of the range.

**Fix.** It fails if a panel or rule is withheld whole at every step, or if nothing has a result. A point is excused only if the rules behind it agree at the steps that it reads.
The same mistake passed an alert that is quiet in Vouch for want of its samples. So for an alert that is quiet on both sides, each selector must have series on both or on neither.

**Cost.** Two more queries for each selector of a quiet alert, and for each rule behind a point that differs. A window over a recorded counter has its rule compared at every step. Neither was timed.

**Test.** `TestCompareFailsIfItCouldCompareNothing`, `TestCompareFailsForAPageOfVouchAlone`, `TestCompareLooksAtTheSamplesOfAQuietAlert` and `TestCompareExcusesTheMomentsOfRecording` in `cmd/vouch`.
