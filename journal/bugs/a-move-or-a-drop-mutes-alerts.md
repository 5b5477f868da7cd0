# A move can mute an alert without a word (open)

**How it showed.** The example rules miss hosts behind a central collector.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. The examples have no rule on `up`.

**Fix.** None yet.

**Test.** None yet.
