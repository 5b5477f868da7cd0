# A hung gateway paged healthy hosts whose queues were spread over gateways

**How it showed.** A Prometheus with four queues pushed 40 healthy targets through two gateways. One was paused, and its balancer took it out after 40 s. `up == 0` paged for 26 of them, beside `VouchGatewayDown`.

**Found by.** The developer of [the fix for one queue](a-hung-gateway-pages-every-host.md), on real processes.

**Cause.** The queues at the live gateway go on until the stuck ones are full. A host that was heard in those seconds was taken to have found another way, and was not excused.

**Fix.** It has not, while one of its series has stopped with the gateway and others have had a later turn. That is read from the lane, so nothing more is remembered. It is behind a gate.
With a real Prometheus, 22 hosts paged before and none after, in one run each.

**Cost.** A host whose series ends without a marker just as its gateway goes, and that then dies, [pages late](../../../limits/a-replaced-gateway-delays-a-page.md). While a gateway is missed, each tick looks at the series of its hosts that are not whole.

**Test.** `TestAHostStaysExcusedThoughItsOtherQueuesWentOnForAWhile` in `roster`.
