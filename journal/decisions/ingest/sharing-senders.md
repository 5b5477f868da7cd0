# Gateways share their senders

> Current. A gateway ends a push's connection now and then, so that the load evens out and every gateway knows every queue's series.

## The problem

At full size, one of two gateways of 4 cores was killed. For 30 s the other acknowledged 160 pushes a second, of 750, and refused 190. The backlog took another 100 s, in which most dashboards failed.
When the first was back it got no push, since a sender keeps its connection. So a later power cut was drained through one gateway.

The first guess was that one gateway simply lacks the cores. It does not, though barely: later in that run it carried the fleet alone, with acks of 35 to 120 ms.
But half of its queues were new to it, and a new piece costs ten times a known one. In those 30 s, 15 core-seconds went into series lists, half of that zstd's. Over 600 pushes waited for a decoder, which is all that 32 MiB held.

## What we weighed

| option | |
| --- | --- |
| Send small lists without zstd | Saves a third of that, and sends about five times the bytes through the gateway's network and the log. Not built |
| Let senders go while the gateway is busy | In a rush all are, and would trade cold queues when cores are shortest. Not built |
| Let them go while there are more than usual | In a model of two gateways, it evened out an absence of two minutes. After one of two hours, 86 to 90% stayed: the gateway that came back was used to few, and gave back all that it got |
| **Let as many go as have come at once** | 49 to 56% three minutes after the short absence, and 45 to 56% an hour after the long one. It is for senders of small pushes, whose handshakes are too many to repeat often |
| **Let busy senders go all the time** | A connection ends after 100,000 samples on average, which is 47 s of a queue. It needs no signal, and the survivor has seen every list |

The last needs lists that outlast a stay elsewhere. They lasted 150 to 300 s. One that has come twice now lasts until the next sweep, which is every half hour, and then needs to have come in the last 150 s.
64 MiB may wait for a decoder.

## What it costs

Each gateway behind one address learns the whole fleet's lists, once: about 25 core-seconds for half of the fleet, and by the tables' sizes about 70 MB. A new pod's are learned by each gateway that its queues visit.
A queue has a handshake for every 50 pushes.
It also let [a hung gateway page every host](../../bugs/fixed/alerts/a-hung-gateway-pages-every-host.md), so nobody is let go while a gateway is silent.

The shares above are from `TestAGatewayGetsItsSmallSendersBackAndFewMoveOtherwise`, 40 runs with a balancer that chooses at random.

With real processes at a twentieth of the fleet, a gateway was killed for 30 s. No push was refused, and no sample or answer was wrong. It had 24% of the pushes 100 s after its return.
Those queues push a quarter as often as the fleet's, and move as much more slowly. **It has not been seen at full size,** where the survivor's cores are the question.

## Back to the leader

After the power cut, three of eight servers got no request for over two minutes. Their routes had failed over while they started, and a route goes back only at its refresh, after one to three minutes.
Its records take an extra hop meanwhile. A route of [eager pushes](quick-acks.md) now asks its own server every 10 s.
