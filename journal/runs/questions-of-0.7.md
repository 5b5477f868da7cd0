# Questions for many machines, for 0.7

> What the large runs of 0.7 were to find out.

The first question was written down a few minutes after its machines had started, and before anything ran on them.

| the question | why one machine cannot answer it | the smallest cluster that can |
| --- | --- | --- |
| Where does the time go at full size, on `bad-day.yaml` and on the day of `storm.py`? And where after each change? | Small copies hide what absence and slow acks cost. One machine cannot hold the fleet with slack. | For each day, the target's eight servers of 8 cores, two gateways of 4, and the judge on 8 |
| What do calm, a power cut and a dead gateway cost, beside 0.6 and 0.5? | One machine cannot lose its servers' power, and has no round trips. | The same |
