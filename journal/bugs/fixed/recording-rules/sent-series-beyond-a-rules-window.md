# A series that was sent under a recorded name was missed just beyond its rule's window

**How it showed.** With a rule `r` over `rate(x[1m])`, `r offset 20m` lacked a forgotten series that had been sent as `r` four minutes before that time. The answer had no warning.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Such series were looked for as far back as the expanded query reads. A selector on the name looks back for five minutes, whatever its rule does.

**Fix.** The search goes back one lookback further.

**Test.** `TestWhatWasSentUnderARecordedNameIsFoundALookbackBeforeItsOffset` in `internal/ruler`.
