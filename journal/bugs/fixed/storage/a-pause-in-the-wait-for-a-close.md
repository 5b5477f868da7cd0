# A node that was paused while it waited for a client's close carried out a deletion when it woke

**How it showed.** A deletion came through a proxy that kept its connection open, and the node was stopped 150 ms later. The operator sent it again elsewhere, and pushed corrected samples. When the node woke, it deleted those.

**Found by.** A tester of the fix that brought that wait.

**Cause.** How long the request had lain was checked only before the wait.

**Fix.** It is checked afterwards too.

**Test.** `TestAChangeIsRefusedIfItsNodeIsPausedWhileItWaitsForTheClose` in `internal/wire/access`.
