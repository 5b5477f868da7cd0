# The zeros of `up` hid a host that was up but had lost samples

**How it showed.** A pushing host was silent for 70 s, and came back. `count_over_time(up[2m]) < 14 and up == 1` was true as a query, and never fired.

**Found by.** The developer who fixed [the same without the `and`](zeros-of-up-muted-rules-for-a-vanished-host.md).

**Cause.** A rule that compared a value of `up` anywhere saw the zeros everywhere, and they made up the count.

**Fix.** An operand of `and` that asks whether a count of `up` is under a constant is treated as a rule of its own, and so counts what was sent. One that asks for enough keeps the zeros, since it must not drop a dead host.

**Test.** `TestAHostThatIsUpButLostSamplesPages` in `internal/ruler`.

**Cost.** Such a count has no result for a host that has been silent for its whole window, as in a query.
