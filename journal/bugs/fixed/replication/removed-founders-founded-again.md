# Removed founders founded a second cluster

**How it showed.** All founders were drained, and their folders deleted. When their services started again they founded an empty cluster, which took a gateway's samples.

**Found by.** The outside review of 0.2.

**Cause.** Nobody called a removed server, so nothing told the founders that there was a cluster already.

**Fix.** The placement keeps the founders' addresses. Once none of them is a member, the members go on calling them, and so they hear of their removal. Nothing that they say is listened to. The first founder waits half a second for such a call. Founders that no member can reach can still found a cluster.

**Test.** `TestFoundersAreCalledOnceNoneIsAMember` in `internal/log/placement`.

**Cost.** Each member dials each removed founder ten times a second, for good. A new cluster cannot have both the names and the addresses of those founders. The placement has two more fields, which format 4 ignores; founders that it has removed are not called.
