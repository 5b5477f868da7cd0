# One bad OTLP point dropped the rest of its metric, which then became a clean 0

**How it showed.** A point with an empty attribute key came first. The 20 good points after it were dropped, the reply named none of them, and their rate fell to a clean 0.

**Found by.** The outside review of 0.2.

**Cause.** The translator leaves a metric at its first bad point. The batch still passed for a whole export, so the shard ended the series that it lacked. That went for anything else that the gateway refused too.

**Fix.** Bad points are taken out and named before translating. A resource of which anything was refused is not sent as a whole export, so what it lacks is overdue, and named.

**Test.** `TestABadOTLPPointIsNamedAndCostsNoOther` and `TestASeriesThatTheGatewayRefusesIsNamedAndDoesNotEnd` in `internal/collector/receive`.

**Cost.** While a resource has something that is refused, a series that it drops is named for five minutes before it ends.
