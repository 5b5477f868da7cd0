# An alert of a few seconds in a short outage was sent only as resolved

**How it showed.** In simulated time, a rule with an interval of 2 s was true for 8 s, and its steps were decided together after 12. Its only post had an end in the past, which pages nobody even with a `group_wait` of 0.

**Found by.** A tester of the core, by reading.

**Cause.** [An alert is made to last](a-page-of-an-outage-was-cut-short.md) if it is late, which took over 15 s. With a shorter interval it can begin and end in less.

**Fix.** The ledger notes for every alert when it was raised. One that was over by then is late too.

**Test.** `TestAnAlertThatIsOverBeforeItIsRaisedIsSentAsFiringHoweverShortTheDelay` in `internal/ruler`. `TestAnAlertResolvesAtOnceUnlessItWasRaisedLaterThanItWasEnded` checks that others are not prolonged.

**Cost.** Such an alert resolves up to 15 s later. One that is raised under 15 s late and ends afterwards [was still shorter by that delay](a-late-episode-was-cut-short.md). In format 5 every firing alert has one more number in the ledger.
