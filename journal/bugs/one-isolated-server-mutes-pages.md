# One server that thinks it is isolated stops dead hosts' pages, and then answers (open)

**How it showed.** A flapping link, closed HTTP ports or a failed join does that.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Any owner's tick with `IsRefusing` restarts every producer's timer.

**Fix.** None yet.

**Test.** None yet.
