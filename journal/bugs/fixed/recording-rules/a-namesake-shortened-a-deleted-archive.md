# Deleting a rule gave its archive a namesake's shorter retention

**How it showed.** Two rules recorded one name, for 400 days and for a minute. Deleting the first dropped its archive.

**Found by.** An independent test of rules.

**Cause.** A retention that fell went to every term with the same name and labels.

**Fix.** It goes only to the terms that this very term has succeeded.

**Test.** `TestADeletedRuleKeepsItsRetentionBesideANamesakeWithAShorterOne` in `ruler`.

**Cost.** Versions that may have been of another rule keep their retention until they expire.
