# Deleting a rule resolved an alert that another rule still fired

**How it showed.** A firing rule was put in a new file, and the old file was deleted once both fired. Alertmanager had the alert as resolved for up to 30 s, and could page again.

**Found by.** A tester of the clients and connectors.

**Cause.** Alertmanager knows an alert by its labels alone. Between full resends, an alert that had ended was sent with no look at the other rules.

**Fix.** If any rule fires an alert with the labels of one that has ended, the firing one is sent in its place.

**Test.** `TestAnAlertIsNotResolvedWhileAnotherRuleFiresIt` in `internal/ruler`.

**Cost.** A round of notifications in which an alert ends looks through all that fire.
