# A process cannot start while its clock is outside its certificate's validity (open)

**How it showed.** A machine whose clock was set years off could make no new connection, and refused every token, though one wrong clock is to do no harm.

**Found by.** A review of what the documents and tests admit.

**Cause.** Certificates and tokens were checked by the wall clock.

**Fix.** For a process that is running. Once its wall clock leaves the validity of its own credentials, it counts the time from their loading.
One that starts with such a clock has no other time to go by, and to check no dates would let expired credentials in. A server or gateway then says so and stops, and a collector keeps its samples.
The cluster's time would not do: it comes over the very connections that are to be checked, and a machine that was suspended would refuse renewed certificates for good.

**Test.** `TestAServerWhoseClockIsSetFarOffStillKnowsItsPeersAndClients`. `TestAServerStartsWithAClockThatIsFarOff` is expected to fail.

**What it cost.** A machine whose own credentials expire while it is suspended judges others' as if it had not been.
