# One source can count twice (open)

**How it showed.** That is so for a pair that a collector federates, dated series after a restart with new labels, and a new version of an OTLP library.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. A collector strips only its own replica labels. Nothing ends the old series when its successor begins.

**Fix.** None yet.

**Test.** None yet.
