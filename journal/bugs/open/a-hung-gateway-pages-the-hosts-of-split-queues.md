# A hung gateway pages healthy hosts whose queues are spread over gateways (open)

**How it showed.** A Prometheus with four queues pushed 40 healthy targets through two gateways. One was paused, and its balancer took it out after 40 s. `up == 0` paged for 26 of them, beside `VouchGatewayDown`. With 0.6 it paged for all 40, and the gateway's page never came. Each was run once.

**Found by.** The developer of [the fix for one queue](../fixed/alerts/a-hung-gateway-pages-every-host.md), on real processes.

**Cause.** By reading: the queues at the live gateway go on until the stuck ones are full. A host that is heard in those seconds is taken to have found another way, and is not excused.

**Fix.** None has been tried. Only a whole scrape should show another way, and the roster would have to remember that none has come.

**Test.** `TestAHostStaysExcusedThoughItsOtherQueuesWentOnForAWhile` in `internal/roster` is expected to fail.
