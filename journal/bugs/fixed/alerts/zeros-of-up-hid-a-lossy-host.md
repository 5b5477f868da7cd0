# The zeros of `up` hid a host that was up but had lost samples

**How it showed.** A pushing host was silent for 70 s, and came back. `count_over_time(up[2m]) < 14 and up == 1` was true as a query, and never fired.

**Found by.** The developer who fixed [the same without the `and`](zeros-of-up-muted-rules-for-a-vanished-host.md).

**Cause.** A rule that compared a value of `up` anywhere saw the zeros everywhere, and they made up the count.

**Fix.** A `count_over_time` of `up` that is asked whether it is too low counts what was sent, whatever else the rule asks. One that asks for enough, or is beside an `unless`, is as it was, and so is `count`: `up == 0 and on (job) count by (job) (up) < 3` must not drop a job that has died.

**Test.** `TestAHostThatIsUpButLostSamplesPages` in `internal/ruler`.

**Cost.** Such a count has no result for a host that has been silent for its whole window, as in a query.
