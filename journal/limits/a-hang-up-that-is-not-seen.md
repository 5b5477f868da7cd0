# A change can take effect late if its server does not see the client hang up (a limit)

**How it showed.** By reading, after [the fix for paused servers](../bugs/fixed/operating/abandoned-changes-took-effect-late.md). A server reads an edit, and is cut off from the log and from the client. The client gives up, and makes a later edit elsewhere. The network heals within the request's 30 s, and the log is back before the close of the connection has been sent again.
The network can also deliver a request late, a deletion too, and then lose the close that follows it.
A gateway or a forwarding server can also be paused between its look at the connection and passing the request on. And a retirement names no state, so a pause in the milliseconds after that look is enough for it.

**Found by.** A developer.

**Cause.** The server gets the same bytes as from a client that still waits, while somebody else makes the other edit. That client is owed its change.

**Fix.** None is possible without a word from the client, such as the version that it means to replace, and Prometheus's API has none. A time limit was tried, and is kept for deletions, since a second attempt takes over 6 s. A second edit takes milliseconds, so a limit that shut it out would refuse every edit that meets an election.


**Cost.** None.

**Closed for Vouch's own commands,** which now send that word. It stays a limit for a client that does not. [The options](../decisions/replication/witnesses.md).

**Retirements.** One that was held up in a server could end a host that had since come back, and its next death was then clean. The order now has the time at which it was read, and is void if the producer came back over 2 s after that. A client that still waits gets a 503.
A request that the network delivers late has no such time.

**Test.** `TestALateRetirementDoesNotEndAProducerThatHasComeBack` in `query`. `TestAnEditThatWasGivenUpDoesNotUndoTheNext` in `query/control`.
`TestAnEditWithoutABasisTakesEffectLateIfItsHangUpIsNotSeen` pins the limit.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. In any system, a change that got no reply may take effect later. A basis prevents it.
