# One source can count twice (open)

**How it showed.** That is so for a pair that a collector federates.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. A collector strips only its own replica labels. Nothing ends the old series when its successor begins.

**Fix.** None yet.

**Test.** None yet.
