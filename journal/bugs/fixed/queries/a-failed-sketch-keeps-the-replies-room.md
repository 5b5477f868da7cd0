# A reply that fails a check keeps its place in the line for room

**How it showed.** Eight viewers refreshed a declared graph of 2 MB whose sketch cannot decide its threshold. On an idle server of 512 MiB they hung for 25 s, and so did every other large reply. No release had this.

**Found by.** An independent test of the changes to memory.

**Cause.** A reply is encoded before its last checks, and takes [its place](../../../decisions/summaries/room-before-turns.md) then. Only the request's end gave that back. After a failed check the request waited for a results cache's lock, whose holder waited for a place.

**Fix.** Any failure drops the reply: that of a variant, of an attempt, and of a first reading of rules. Certifying a good reply can still wait for an exact slot or for another server's forgotten series, so the place is left before those too.
The same load is now answered within 0.1 s.

The other lines were read for the same mistake. A peer's reply may wait for a mend while it has a place, and a mend for a turn, but never the other way round. So they form no circle, and were left.

**Cost.** A reply that waits while it is being certified is outside the line's bound from then on.

**Test.** `TestAReplyThatFailsACheckGivesUpItsPlace` in `internal/query`.
