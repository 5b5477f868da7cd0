# A replica whose reads hung passed for a busy one, and held up the queries and rules of healthy servers

**How it showed.** On one server of five, reads of stored samples were made to hang. A healthy server then did not answer a query over raw samples either. Even with [stand-ins](../alerts/a-server-that-could-not-evaluate-kept-its-rules.md), the last of 40 rules took 63 s to page.

**Found by.** A developer, who ran a tester's case against the fix for it.

**Cause.** A server that lacks a shard reads its raw samples from one replica, and stays with that for as long as it sends heartbeats. Those come from a timer, which knows nothing of the disk. Once all its slots hang, the replica says that it is overloaded, and for that no other is asked.

**Fix.** A server watches its reads of stored samples. While one has been under way for 5 to 10 s, it sends no heartbeats in such replies, and a lack of slots counts as being unavailable. So the next replica is asked as well, and the first answer is taken. No message has changed.

**Test.** `TestAHolderWhoseReadsHangIsNotWaitedFor` in `internal/storage/remoteraw`, and `TestOneReadThatHangsIsToldFromManyThatAreSlow` in `internal/storage/rawstore`. On five real servers, the four healthy ones answered, and all 40 rules paged within 33 s, three times of three.

**Cost.** Two atomic additions for each read of a file, which were not measured. While a replica's reads hang, a query that tries it first takes 0.4 s longer. If a read hangs on all three replicas at once, a query from another server is refused as `unavailable` after about 4 s without an answer.
A query that is sent to the sick server itself still waits for its disk.
