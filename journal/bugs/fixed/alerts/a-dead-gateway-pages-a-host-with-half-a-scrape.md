# A dead gateway paged the healthy host whose scrape had come in part

**How it showed.** A Prometheus's only gateway was killed for 50 s. After 35 to 39 s, `up == 0` paged for the one target whose last scrape a request had cut in two. 0.6 has it too.

**Found by.** An independent test of gateways and acknowledgements, on real processes.

**Cause.** The pieces of a scrape are gathered for up to 6 s, and a lane is heard only when they are admitted. So that host seemed to have been heard 5 s after its gateway went, and to have found another way.
The first guess was that an `up` which is overdue by itself ignores the excuse. A story with two series did not show it, since only lanes of over 64 are gathered. Printing the lane's times did.

**Fix.** A large lane that has no sample from after the gateway went may have been heard up to 6 s later. It takes format 9.

**Cost.** A host that delivers only older samples through another gateway in those seconds, and then dies, pages up to 95 s late. A sender whose clock is over 2.5 s ahead may still be paged for.

**Test.** `TestAPieceThatWasGatheredAsItsGatewayWentShowsNoOtherWay` in `internal/roster`.
