# A change that its client had given up took effect when a paused server woke

**How it showed.** A deletion was sent to a paused server, timed out, and got its 204 from another. Corrected samples were pushed and acknowledged. The first server woke, and deleted them. In the same way an old plan set or rule file replaced a newer one.

**Found by.** A tester of the operator's tools.

**Cause.** The request lay in the kernel, and its timeout began only when it was read. `net/http` ends the context of a client that has hung up, but a moment later, in another goroutine. An edit is void after a later one, but its server then tried again. Nothing tied a deletion to a state at all.

**Fix.** It has three parts.
- Servers and gateways ask the kernel before they make or pass on any change, including a drain, a retirement and a recovery. They refuse it if the connection is closed, or if it has lain unread for 3 s.
- The log asks again before each proposal. Edits of plans, rules and the placement name a state that was read before that, so one that is held up afterwards is void, and is not tried again.
- A deletion follows a barrier in each shard, and the leader refuses it if that lies over 64 records back. Before its 204, a deletion moves every log on by as many, which puts it beyond the reach of any earlier attempt. That needs no clock, and changes no stored byte. A barrier that takes over 6 s ends the attempt.

[A hang-up that is not seen](../../../limits/a-hang-up-that-is-not-seen.md) stays open.

**Test.** `TestChangesThatWereGivenUpAreNotMadeWhenANodeWakes` in `tools/e2e`, `TestADeletionThatIsHeldUpDoesNotOutliveTheNext` in `storage/store`, `TestAnEditThatWasGivenUpDoesNotUndoTheNext` in `query/control`, and `TestNothingIsAppendedTooLateOrForACallerWhoHasGone` in `log/shardlog`.

**Cost.** A client that has waited out a pause of over 3 s gets a 503, and must send its change again. So must one whose deletion meets a shard that has no leader for 6 s. A deletion adds up to 66 tiny records to each shard's log, and waits for them in turn.
A proposal to append may now carry a latest position, in a field that it already had. A leader of version 0.2 ignores that.
