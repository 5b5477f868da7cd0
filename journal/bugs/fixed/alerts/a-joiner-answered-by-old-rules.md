# A server that was joining could answer by rules that an acknowledged edit had replaced

**How it showed.** In simulated time, a fifth server had a lease on the rules before the editing server had heard of it. The edit was acknowledged at once, and the joiner's next query was expanded by the old rules, with no error.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** An edit that every known server has does not wait out [the lease](an-acknowledged-rule-was-unseen.md).

**Fix.** Only a server that the ledger lists holds a lease. Whoever edits later has that list. Any other asks the log for each query.

**Test.** `TestAServerThatIsJoiningDoesNotAnswerByTheOldRules` in `internal/ruler`.

**Cost.** Until it has finished joining, a server's queries wait for a record in the alerts' log, some 10 ms, and are refused while that log has no majority.
