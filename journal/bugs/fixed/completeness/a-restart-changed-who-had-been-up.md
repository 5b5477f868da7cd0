# A restart changed who had been up

**How it showed.** At one cut, `sum(vouch_producer_up)` was 4 on one server, and empty with a warning on one that had restarted or joined. Every run with faults had it.

**Found by.** An independent test of recorded histories.

**Cause.** Presence is read from a view's published positions, and a view began with its checkpoint or snapshot.

**Fix.** Both now carry a `rosterview.Prelude`: the first and last position of each producer's time in one state, with their clocks. `Presence` reads on into it. A producer that has been steady takes no room. It is appended to the checkpoint, since replicas may remember different times.

**Test.** `TestAViewThatBeginsLateKnowsWhoWasPresent` holds restarted views and new mirrors to one that has seen everything.

**Cost.** A checkpoint or a snapshot walks the history of each producer that has changed its state in the last 16 minutes, and has about 30 bytes for each change. Deltas have format 10. A checkpoint of format 6 has no prelude, so answers still warn after that upgrade.

**No bug.** The same checker called a page for a healthy host false. In the record that was kept, the test had stopped that host's sender 41 s before the page, and left the servers running for its audits. The page was true.
