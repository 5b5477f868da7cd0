# A move or a drop can mute an alert without a word (open)

**How it showed.** The example rules miss hosts behind a central collector, and `vouch drop` overlooks alerts on series that are yet to come.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. The checks do not look at future series, and the examples have no rule on `up`.

**Fix.** None yet.

**Test.** None yet.
