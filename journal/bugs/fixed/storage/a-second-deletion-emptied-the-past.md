# Deleting a rule emptied its steps since the deletion of its input

**How it showed.** A mean of a deleted rule lost its last steps when it was deleted too.

**Found by.** An independent test of rules.

**Cause.** A term that had ended saw only the earlier namesakes of the rules that were loaded at its end.

**Fix.** It sees every earlier term that its selectors can name.

**Test.** `TestADeletedRuleStillReadsOneThatWasDeletedBeforeIt` in `ruler`.

**Cost.** None known.
