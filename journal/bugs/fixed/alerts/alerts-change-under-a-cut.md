# A clean answer about `ALERTS` changed under its own cut

**How it showed.** `ALERTS` was asked about a step that its rule had yet to decide. The answer was clean and empty, and with the same cut it later had an alert.

**Found by.** The outside review of 0.2.

**Cause.** The watermark was the present, and each rule's last state was carried forward.

**Fix.** A client's watermark stops short of the first undecided step of the rules that it may see. If a rule is further behind than `max_staleness`, the answer has a warning instead, and so is not clean. So it is under `--plain-notifications`, since Prometheus's suite for alert generators wants the very time that it asks for.

**Test.** `TestAlertsAreCertifiedOnlyAsFarAsTheyAreDecided` in `internal/ruler`.

**Cost.** `ALERTS` is some seconds behind while a step is being decided.
