# Deleting a rule dropped its archive, if a namesake had a shorter retention

**How it showed.** Two files recorded one name, for 400 days and for less. The first was deleted for a few seconds, and its old steps were gone for good.

**Found by.** The outside review of 0.2.

**Cause.** An archive took the longest retention among the rules that remained.

**Fix.** It is shortened only when a rule that had the archive's retention is still there with a lower one.

**Test.** `TestAnArchiveIsShortenedOnlyByTheRuleThatAskedForIt` in `internal/ruler`.

**Cost.** It changes what an edit does, and so needs format 5.
