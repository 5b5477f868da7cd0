# The cluster's own trouble is no host's fault

> Current. Why no host pages for the cluster's outage, refusal or lost shard.

## The problem

Each shard excused silence only if it had itself stopped or refused somebody. Three trials showed what that misses.

| fault | of the healthy hosts | why |
| --- | --- | --- |
| two of six servers cut off for 70 s | 7 to 33 of 60 paged | They were a majority of their shards, which ticked on and heard nobody |
| one shard lost for 70 s | 17 of 40 paged | Prometheus's whole queue waited for it, so healthy shards heard nothing |
| all down for 100 s, then backlogs at twice the usual rate | named from 17 s after | The excuse ended 10 s after the outage, however much was still to come |

## The design

A sender's timers count from when the cluster last stood in its way, and then from each batch with which it makes up ground. Whoever can see the obstacle says so in the shard's log.

| obstacle | who sees it | whom it covers |
| --- | --- | --- |
| the shard's log stood still, or it takes nobody's batches | the shard, as before | all its producers |
| a shard or a collector's queue leaves some batches waiting | whoever has the queue | the producers of those batches |
| no owner of a shard reaches a majority of all servers | those owners | all its producers |
| a push is refused for now, or has waited 3 s | the gateway, which tells every server each second | the lanes with that push's origin |

A gateway also says at what time the stuck push's samples are. A host that had stopped before then is not behind it, and pages on time. So does a host of any other origin.

Pages always wait. Answers wait only after an outage or in an overload, and for a backlog only while its lag shrinks by a second in four, and for three minutes at most. After that the host is named, which is true, and pages only if its samples stop.

## What lost

- **Pausing every shard while any has no majority.** It needs no word from gateways, but misses refusals, and keeps collectors' dead hosts from paging though nothing stands in their way.
- **Sending the origins along with batches.** A gateway whose senders are stuck has batches only for the shard that is lost.
- **Excusing all of an origin's hosts at any refusal.** One 503 every half minute would keep a dead host from ever paging.
- **Waiting for every backlog.** One host that gains slowly on an hour's outage would keep the fleet's answers stale for hours.
- **Having answers wait behind one flooding host.** It could then make them stale at will.

These were reasoned, and not built. Two that were built failed: a timer for each push added five allocations to its seven, and excusing whoever was absent just after an outage also excused newcomers that had never been live.

## The price

After an outage, answers stay `stale` while a slow sender catches up, where they used to name it after 10 s. The simulation's oracle had the old bound, and failed 11 of its seeds.
It now lets the watermark lie as far back as a producer that has sent news without a pause since the outage, and no further.

## What remains

- An origin is an address, with any `X-Forwarded-For`. Senders behind a proxy that hides both are one origin, and a host that dies while any of them is stuck pages only afterwards.
- A gateway that reaches no server looks like a dead site. It [pages once](../../bugs/fixed/alerts/own-trouble-pages-healthy-hosts.md), and its hosts do after two minutes.
- Until format 9 the three minutes did not bound a whole shard's pauses, so [those that recurred held answers back for good](../../bugs/fixed/completeness/recurring-pauses-hold-the-watermark.md).
- A server whose relays are all in use still [pauses absence for everybody](../../limits/many-senders-pause-absence.md).
