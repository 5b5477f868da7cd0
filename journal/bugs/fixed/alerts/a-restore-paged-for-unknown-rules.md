# A restore paged `VouchRulesUnknown` though all was well

**How it showed.** A restore lost 90 s. As soon as the rules had caught up, a page said that an alert was being held back for ten missing pods. They had never been out of reach, and the rule was decided again within a minute. The table of incidents counted that page as true.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A rule on a drop is true in lost time and just after it, and is rightly held back. That pages after a minute, and the lost steps alone made up the minute.

**Fix.** An alert that is held back at a step in lost time, or in the 2 minutes after, does not make `VouchRulesUnknown` a page, unless it already was one. If it is held back for longer, as by a long window, the page comes then.

**Test.** `TestLostTimePagesOnlyIfItHoldsAnAlertBackForLong` in `internal/ruler`. `TestIncidents` in `tools/alerts` no longer excuses the page, and compares the false pages by name as well as by number.

**Cost.** Hosts that really go dark just after a restore or a recovery are named by that page up to 2 minutes later. `up == 0` is as quick as ever.
