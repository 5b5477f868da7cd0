# An overload, or a write token, can keep a dead host from being named (open)

**How it showed.** In a review of [the bound on a few senders](two-senders-pause-absence.md). While more than eight hosts are refused, their shard declares nobody absent, however long that lasts. A write token can pose as that many, or say that it is a gateway that is refusing. So a gateway does while the cluster refuses [pushes of several hosts](hosts-behind-a-few-refused-ones-paged.md). It can also make up [a receipt](disks-that-fail-together-said-nothing.md), and so have time named as lost.

**Found by.** A reviewer of an earlier fix.

**Cause.** In a large overload a gateway refuses pushes unread, and senders hold back the rest of their queues. A host that has died and a healthy one that is waiting there have both sent the shard nothing.

**Fix.** In part: a gateway now [pauses only the origins that it holds up](../own-trouble.md), up to 64. A shard that refuses many hosts still pauses for all. To name all that are silent would page for healthy hosts in every overload, whereas now no answer is wrong: those that the dead host could match are refused. A write token needs none of this, since it may send the dead host's samples itself.

**Test.** `TestManyHostsThatAreRefusedAllTheTimeDoNotPauseAbsenceForGood` in `internal/storage/store`, which is expected to fail.
