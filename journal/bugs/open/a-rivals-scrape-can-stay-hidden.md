# A good scrape of a pair can stay hidden and named (open)

**How it shows.** The recorder found such scrapes in 9 of 20 new seeds. Each was under its `__sender__`, and its time was named.

**Found by.** [A tester](../../checks/promise-check-16.md).

**Cause.** There are three. Around a target's restart, a turn that might fake a reset is withheld. A good scrape that has the very timestamp of the other's failure finds its place taken.
And a scrape just before the owner's failure is for a time that may have been clean, which the rule forbids. Only the first two can be mended.

**Test.** None for the first two.
