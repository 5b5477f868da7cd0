# A process cannot start while its clock is outside its certificate's validity (open)

**How it showed.** A machine whose clock was set years off could make no new connection, and refused every token, though one wrong clock is to do no harm.

**Found by.** A review of what the documents and tests admit.

**Cause.** Certificates and tokens were checked by the wall clock.

**Fix.** For a process that is running. Once its wall clock leaves the validity of its own credentials, it counts the time from their loading.
One that starts with a clock before its own credentials were made knows that this is wrong. It reaches the servers by the time at which they were made, or the last that it has saved, and goes by the cluster's time once it has heard that. Until then it answers every token with 503.
What stays open is a start with a clock past their end. That looks like credentials that have expired, so a server or gateway says so and stops, and a collector keeps its samples. So does one with a slow clock, if the servers' certificates were made long after its authority.
The cluster's time alone would not do: it comes over the very connections that are to be checked, and a machine that was suspended would refuse renewed certificates for good.

**Test.** `TestAServerWhoseClockIsSetFarOffStillKnowsItsPeersAndClients` and `TestAServerStartsWithAClockThatIsFarOff`. `TestAServerStartsWithAClockThatIsFarAhead` is expected to fail.

**What it cost.** A machine whose own credentials expire while it is suspended judges others' as if it had not been.
Until a node with such a slow clock has heard the time, it accepts a server's certificate that has expired since the last time that it knows.
