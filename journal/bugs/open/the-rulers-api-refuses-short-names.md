# The ruler's API refuses short names that are not in Latin letters (open)

**How it showed.** A namespace and a group with 51 Russian letters between them got a 400 about a file's name.

**Found by.** An independent test of setups from public bug reports.

**Cause.** Each byte is escaped to three before the limit of 256 applies.

**Fix.** None has been tried.

**Test.** `TestAGroupsNameMayBeAsLongInAnyAlphabet` in `internal/server/api/ruleapi` is expected to fail.
