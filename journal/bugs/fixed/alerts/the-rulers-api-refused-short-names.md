# The ruler's API refused short names that are not in Latin letters

**How it showed.** A namespace and a group with 51 Russian letters between them got a 400 about a file's name.

**Found by.** An independent test of setups from public bug reports.

**Cause.** Each byte was escaped to three before the limit of 256 applied.

**Fix.** The limit counts the characters as they were written. Stored names are as before.

**Test.** `TestAGroupsNameMayBeAsLongInAnyAlphabet` in `server/api/ruleapi`.
