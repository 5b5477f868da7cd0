# The coverage of a join was worked out outside the request's budget

**How it showed.** By reading. While a host was missing, each request for a join between producers went through all their series, with up to 256 matches for each. It waited for no turn and heeded no timeout.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Coverage had no meter, and works under a lock at which it must not wait for one.

**Fix.** It counts its work and memory, and stops at an allowance of about 30 ms. That is charged to the request outside the lock, and it begins again with four times as much. A request that cannot pay is refused.

**Test.** `TestFollowingAJoinIsInsideTheRequestsBudget` in `internal/query/coverage`.

**Cost.** While hosts are missing, a join over tens of thousands of series takes up to twice as long, and waits for a turn among the exact queries.
