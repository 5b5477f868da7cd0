# Who gets the exact path

> Current. Who gets the exact path.

Queries over raw samples are costly, and a flood of them must not stop alerts or keep a new dashboard from loading.
They wait in three queues, for alerts, recurring queries and first-time queries, and the last is always owed a quarter of the work.
Beside a simulated flood of 20 times the capacity, none of the other queries was refused, and none waited over 90 ms.

## The problem

The exact path is sized for 5% of the traffic, and must survive twenty times what it is sized for. Alerts have to keep
being evaluated, and a dashboard that nobody has opened before has to load, since only then is it learned.

## The policy, and what it was chosen over

The alternatives were reasoned about, not built.

- **Cost is time.** Samples are decoded as a stream, at about 30 ns each by our working estimate. So the main limit
  is slots, a quarter of the cores. A query of more than a billion samples, half a minute, is refused for good. The
  engine's own limit on samples bounds memory.
- **Three lanes, each with its own bound**: alerts, recurring queries, first-time queries. In one shared queue, a
  flood of one-off queries would take every place.
- **First-timers are owed a quarter of the work**, counted in samples, and only while some are waiting. A slot
  reserved for them would be half of a small server's budget, idle most of the time.
- **Costly queries (over 10 million samples) leave one slot free.** A running query cannot be interrupted, so priority
  alone would leave a cheap alert behind two half-minute scans.
- **Cheap before costly, by a handicap on the arrival time** that approaches half of the 10 s wait. Cheapest-first
  would starve. Once a costly query is next and does not fit, only cheap ones may pass it.

## Measured

`TestFloods`, in simulated time: two slots, and 20,000 queries of 30 ms in 15 s, twenty times what they can serve.

| flood of | beside it | of those, refused | their longest wait | of the flood, refused |
| --- | --- | --- | --- | --- |
| first-timers | 200 alerts and 200 recurring queries | 0 | 30 ms | 18,844 |
| alerts | 200 first-timers | 0 | 90 ms | 18,589 |

## Weak points

A sustained flood of alerts starves people's recurring exact queries: they have no share of their own. The
estimate is trusted, and nothing is charged for a query that reads more than it said. Each server has its own budget.
