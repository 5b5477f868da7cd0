# Samples that were sent as `ALERTS` were acknowledged, and missing from clean answers

**How it showed.** A Prometheus sent its `ALERTS`, and a selector on that name was clean and empty, even for an alert of which Vouch has no rule. This came with [a fix](pushed-samples-under-own-names.md), and was in no release.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A selector on one of Vouch's own names read nothing from the shards.

**Fix.** `ALERTS` also has the sent alerts whose `alertname` is none of Vouch's, and waits for their senders. The others may be copies, and so are left out, as is all that is sent under its other names. The answer then warns, and `__sent__=""` selects them. `ALERTS_FOR_STATE` was never hidden.

**Test.** `TestWhatIsSentUnderABuiltInNameCanBeRead` in `internal/ruler`. The corpus is checked on the real `ALERTS` again.

**Cost.** A query on such a name looks in the rosters for what was sent.
