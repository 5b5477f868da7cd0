# Two collectors that signed off left no stale markers, and a clean sum counted hosts twice

**How it showed.** Two collectors had the same 10 targets, and were stopped with `--sign-off` together, or before the second had scraped them all. A third scraped them with a new label, and `sum(x)` was a clean 20.

**Found by.** A tester of [the fix that leaves targets to a successor](signing-off-hid-targets-that-had-moved.md).

**Cause.** The first one's markers were dropped, and its series left to the second. That had no markers for them, or left them back. Its sign-off then ended them, with their last values still in the lookback.

**Fix.** A sign-off does not end a series that was only left to that collector. It falls overdue, and ends as a pushed one does.

**Test.** `TestASeriesEndsIfItsSuccessorSignsOffToo`.

**Cost.** It is part of format 5. Such a host is named for five minutes if somebody else scrapes it under other labels. If nobody does, it is named until an operator or a day's silence retires it. To avoid both, let each collector scrape its targets before it signs off, and stop them a few seconds apart.
