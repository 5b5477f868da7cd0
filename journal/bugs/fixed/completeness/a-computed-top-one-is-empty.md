# A top one with a computed `k` is empty

**Found** by [a tester](../../../checks/promise-check-15.md). With the largest of 40 hosts absent, `topk(1, x)` gives that host's last value, and `topk(scalar(vector(1)), x)` gives nothing. The host is named, and its series is listed as withheld.

**Cause.** Only a literal 1 was judged as `max` is. Any other ranking chose first, and its winner was then withheld. The empty answer was not refused, since its producers as one group had enough coverage.

**Fix.** While something is missing, a computed `k` is evaluated at the cut, and the ranking is judged as `max` at the steps at which that takes one series.
Judging every computed `k` as 1 needs no evaluation, but would refuse `topk(2 * 5, x)` in an incident. Only a ninth computed `k` in one query, or one that reads its own rule's cycle, is taken so.

**Test.** `FuzzAComputedKIsJudgedAsItsValueIs` holds each step to the same query with that step's `k` written out. Alerting rules go by their readings, and never had this.
