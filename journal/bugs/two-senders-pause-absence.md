# Two senders can keep a dead host from being named (open)

**How it showed.** In a review of [the bound on one sender](one-sender-pauses-absence.md). While two hosts are refused in turn, their shard declares nobody absent, however long that lasts. A write token can pose as two hosts. The same tokens can make up [a receipt](disks-that-fail-together-said-nothing.md), and so have an outage named as lost, or the time before the founding, or any time since a restore or a recovery. Rules that read it are then unknown.

**Cause.** A shard cannot tell two hostile senders from the start of an overload, in which hosts that it has not heard from may be waiting too.

**Fix.** None. Any larger number of hosts would leave the write token as it is, and would name healthy hosts in a small overload. A receipt has no secret to prove it, since the servers share none, and the one that gave it may be gone for good.
Against a write token no fix is possible, since it may send the dead host's samples itself. In a large overload a gateway refuses pushes unread, so nobody knows whose they were, and to name all that are silent would page for healthy hosts. For a few hosts that the shard has refused by name, it could list them in its ticks as it does one. That was not built.

**Test.** `TestTwoHostsThatAreRefusedAllTheTimeDoNotPauseAbsenceForGood` and `TestAReceiptThatWasMadeUpNamesNothing` in `internal/storage/store`, which are expected to fail.
