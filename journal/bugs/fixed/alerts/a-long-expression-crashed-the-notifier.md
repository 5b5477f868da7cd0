# An alert with a long expression crashed every server that notified

**How it showed.** An expression of 6 MiB fired. The servers panicked, and again at each start, since the notification was still owed.

**Found by.** An independent test of teams and bad input.

**Cause.** Escaped for `vouch_answer`, it passed the 16 MiB that a label can hold.

**Fix.** A link is made only if a server would take its URL. That is decided when sending, so it holds for alerts that are saved already.

**Test.** `TestAnAlertIsSentHoweverLongItsExpression` in `internal/ruler/notify`.

**Cost.** An expression of over 320 KiB has no link.
