# An offset counted only in whole intervals

**How it showed.** Samples came 100 s late, and a rule with `interval: 2m` read them with `offset 110s`. It paged 101 s late.

**Found by.** An independent test of alerts.

**Cause.** `findShift` rounded down to the interval, on which summaries were kept, and the rest was waited for again.

**Fix.** The shift is a multiple of the interval's finest part of 15 s or more, and such a rule's summaries are kept on that. Under 15 s is left to wait twice, or under one interval if that has no such part.

**Cost.** Such a rule's summaries cost as much as those of a rule at 15 s. Other rules are as before.

**Test.** `TestAnOffsetCountsThoughItIsUnderAnInterval` in `internal/ruler`.
