# A target is missing from clean answers between two senders (open)

**How it showed.** One sender removes a target, and another scrapes it a little later. Answers for the time in between lack it, and name nobody.

**Found by.** A reading of the journal.

**Cause.** A removal ends a target's series, and nothing revisits that when another sender has them.

**Fix.** None yet.

**Test.** None yet.
