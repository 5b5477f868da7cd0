# A server whose clocks had both stood still took the time of its pause for now

**How it showed.** By reading, and then in a test. For about a third of a second after an hour's pause, a query without a `time` is answered for an hour ago, and called fresh.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The server [renews its leases](a-pause-of-both-clocks-outstayed-the-lease.md) within milliseconds, but learns the time only from its next poll of the others.

**Fix.** To renew them it has to read what the others have written meanwhile. While the last such record of any shard is over 10 s ahead of its clock, it says that it does not know the time.

**Test.** `TestAServerWhoseClocksHaveBothStoodStillLearnsThatFromTheLog` in `storage/store`.
