# A pushed target with `honor_labels` that failed at a new address was clean

**How it showed.** A Prometheus pushed targets whose series have another `instance` than their `up`. Discovery gave them new addresses with the same labels, and those failed. A minute later `sum(load) or vector(0)` was a clean 0, while `up` was 0.

**Found by.** A tester of the clients and connectors.

**Cause.** Such series are [tied to their `up` by time alone](pushgateway-failure-through-two-gateways.md). Prometheus scrapes a new address at other times, while the old address's markers have the time of its own next turn. So no failure had their time, and they were taken for endings.

**Fix.** The scrape before ties them. A failure that begins out of turn, within three intervals of its `up`'s last sample, is published with that sample's time. A server tells a marker's shard of it if the series' last value had that time, or if that sample was itself a marker of the same time, as when the new address hangs.

**Test.** `TestAFailureAtANewAddressIsToldThoughItsMarkersHaveAnotherTime` and `TestAnEndingIsNoPartOfTheFailureAtANewAddressThatFollowsIt`.

**Cost.** It takes format 5. A roster's checkpoint keeps that time, and its deltas have format 9. There is a second [coincidence that names a healthy ending](an-ending-in-the-millisecond-of-a-failure.md): a series with no `up` whose last value has the very millisecond of the last scrape of a target that then fails out of turn.
A Pushgateway that is removed, and comes back failing within three intervals, has its series named too.
