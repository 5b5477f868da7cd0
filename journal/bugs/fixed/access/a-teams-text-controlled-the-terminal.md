# A team's text could control the administrator's terminal

**How it showed.** `vouch rules` and `vouch query` printed the escape characters in a team's names.

**Found by.** An independent tester, on real processes.

**Cause.** Only some commands cleaned some of their texts.

**Fix.** All that a command writes, errors included, passes through one writer that spells out control characters.

**Test.** `TestNoTextFromTheClusterControlsTheTerminal`.
