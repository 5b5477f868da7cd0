# Questions for many machines, for 0.7

> What the large runs of 0.7 were to find out.

The first question was written down a few minutes after its machines had started, and before anything ran on them.

| the question | why one machine cannot answer it | the smallest cluster that can |
| --- | --- | --- |
| Where does the time go at full size, on `bad-day.yaml` and on the day of `storm.py`? And where after each change? | Small copies hide what absence and slow acks cost. One machine cannot hold the fleet with slack. | For each day, the target's eight servers of 8 cores, two gateways of 4, and the judge on 8 |
| What do calm, a power cut and a dead gateway cost, beside 0.6 and 0.5? | One machine cannot lose its servers' power, and has no round trips. | The same. Calm takes nine runs, so three such clusters each run the three builds in another order |
| With a collector on each of 40,000 hosts, does the fleet start, and does calm hold? | The collectors alone need more than one machine's cores and sockets. | As before: 15 servers of 4 cores, 12 machines for the hosts and 2 for viewers |
| Does the fleet start and hold on twelve servers? | On one machine the servers starved each other, so the cause was never clear. | Those 12 machines as servers, with two gateways and the judge |
