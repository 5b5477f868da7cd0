# A top one with a computed `k` is empty (open)

**Found** by [a tester](../../checks/promise-check-15.md). With the largest of 40 hosts absent, `topk(1, x)` gives that host's last value, and `topk(scalar(vector(1)), x)` gives nothing. The host is named, and its series is listed as withheld.

**Cause.** Only a literal 1 is judged as `max` is. Any other ranking chooses first, and its winner is then withheld. The empty answer is not refused, since its producers as one group have enough coverage.

**Test.** `TestATopOneWithAComputedKIsJudgedAsMaxIs` is expected to fail.
