# One sender a turn broke imports, and closed the hole of a damaged spool

**How it showed.** The importer's tests and the longer simulation had never run under that rule, and a test of collectors failed after its last repair.

**Found by.** The first run of all tests on it.

**Cause.** There were four, each with its fix:

- A hole in history began a new term, which named the series that had ended too. An import's term now goes on, and its lane names the hole.
- An import's series was hidden wherever the live sender had the turn. It now completes a scrape that has the very same time.
- The only gap in a damaged spool passed for an interval of 50 s, so a hole of 45 s was clean. Only a stated interval now stands against a rival's.
- A value that was pushed before the first term counted as a hole.

**Changed checks.** A series that a live sender has ended, and that an import with other times goes on with, is now named and not shown, as the rule has it. The simulation lets a sample wait if its job has a rival, and not only its metric. A tester read both.

**Test.** `TestRandomHistoryIsNamedWhereItLacksSamples`, `TestAnImportWithoutUpEndsASeriesAtATimeForWhichUpWasPushed` and `TestASeriesEndsThoughItsCollectorsFolderWasDamaged`.
