# A series that its target recovers without is named if that comes in a backlog (open)

**How it showed.** A target failed, and its next good scrape lacked one series. Sent in time, that was an ending. Sent as one backlog, it was a gap.

**Found by.** The worlds of the family `backlogs`.

**Cause.** As read from the code, the scrape of a recovery is held to its count only once, and the rest of it may not have been taken by then.

**Fix.** None yet.

**Test.** `TestASeriesThatEndsInAnOutageOfABacklogIsNotNamed`, which is expected to fail.
