# Some spellings of a rule do not page for a dead host (open)

**How it showed.** Such are `trouble or up == 0`, `up` by a pattern, and a rule that reads itself.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. What a rule means is guessed from its syntax.

**Fix.** None yet.

**Test.** None yet.
