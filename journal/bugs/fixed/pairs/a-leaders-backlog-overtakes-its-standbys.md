# A leader's backlog that comes just after its standby's changes a clean answer

**How it showed.** Both replicas were cut off, and the standby was back 12 s before the leader. In between, an answer for a time just after the leader's first missed turn was clean. The leader's backlog changed it.

**Found by.** A developer, with a tester's random cuts on real processes.

**Cause.** By reading, the standby's late values wait for the leader, and are named only from their own time on. The seal passes the leader's missed turn before them, though nothing has been published for it.

**Fix.** None has been tried. `Splice.Unsealed` could name the series from that turn.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). A turn that has been given to one sender is never given to another, whichever backlog comes first.

**Test.** `TestALeadersBacklogRevisesNoAnswerJustAfterItsStandbys`.
