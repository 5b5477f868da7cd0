# A host that is over 330 s late never pages by a short window (open)

**How it showed.** Two hosts have a full disk. `min_over_time(disk[1m]) > 90` pages for the one whose samples come 280 s late, and not for the one that is 420 s late.

**Found by.** A tester, on real processes. This is what the fix for late hosts left.

**Cause.** A late host's alerts are decided at the step that its samples have reached. One that is further behind is absent to the roster, and not late, so its other alerts wait.

**Fix.** None yet.

**Test.** `TestAHostThatIsSevenMinutesLatePagesByAShortWindow` is expected to fail.
