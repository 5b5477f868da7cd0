# One host could make the alerts' snapshot unreadable

**How it showed.** A host flapped many series of `up` with long labels. The server passed `--memory`, trimmed its log behind a snapshot of over 1 GiB, and after a restart refused every query. A decision too large for a record would also have failed every record that it was put in.

**Found by.** The outside review of 0.2.

**Cause.** Decisions, ended alerts and the runs that are kept for rechecking were bounded by count or by time, and not by bytes. A snapshot was written whatever its size.

**Fix.** A rule fails if its alerts take over 64 MiB, or 10 MiB when compressed. Records are bounded by bytes too. Ended alerts are kept up to 64 MiB, and a rule's runs up to 16 MiB. A snapshot that could not be loaded is not written, so nothing is trimmed behind it.

**Test.** `TestAlertsTooLargeForTheLogFailTheirRule` and `TestTheHistoryOfLargeAlertsIsBounded` in `internal/ruler`, and `TestASnapshotThatNobodyCouldLoadIsNotWritten` in `internal/log/statelog`.

**Cost.** Such a rule is unknown, which pages as `VouchRulesUnknown`. The history of `ALERTS` is shorter where alerts are large.
