# A page that was held back waited a second `for`

**How it showed.** A host fell silent 20 s before its alert would have fired. With `for: 3m`, `VouchRulesUnknown` paged after 185 s.

**Found by.** Independent tests on real processes.

**Cause.** A result had to be held back for a whole `for`, however long its alert had been pending.

**Fix.** The time for which it was pending counts too. That is read from the state, so the log applies as before.

**Test.** `TestAPendingAlertThatIsHeldBackPagesWhenItWouldHaveFired`.
