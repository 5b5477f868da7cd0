# A selector with U+FFFD kept servers down, or dropped nothing

**How it showed.** After a snapshot with such a team, no server could start. Such a drop was confirmed, and did nothing.

**Found by.** An independent test of teams and bad input.

**Cause.** Prometheus prints that character as it is, and its lexer refuses it.

**Fix.** It is printed as an escape, and so are those that were saved. A snapshot of teams is read, and not judged again.

**Test.** `TestAnUnreadableSelectorOfFormat6IsRestored` in `internal/team`, and `FuzzWhatIsLoadedRunsAndReadsBack` in `internal/ruler`.

**Cost.** Such a drop begins to drop at the upgrade.
