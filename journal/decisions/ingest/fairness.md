# A write storm must cost only those who make it

> Replaced in part by [recovery](recovery.md). Making a write storm cost only those who make it.

When some senders flooded the cluster, healthy hosts waited behind them, and queries became a hundred times slower.
Each producer's usual rate is now learned, and whatever goes beyond it gets only the capacity that is left.
A healthy producer's longest wait for an acknowledgement fell from 22.1 s to 0.35.

*The window for bulk, and who makes a shard deaf, have [changed since](recovery.md).*

In `write-storm`, 3,000 senders push 20,000 samples at a time at three servers and two gateways of two cores each. Every promise held, but
a healthy producer waited over 20 s for an ack, and queries took a hundred times as long.

## What was wrong

**The guess was locks, and it was wrong.** In a trace of two seconds no query waited for one. The servers' eight followers were always
runnable on two cores, and goroutines spent 35 s waiting for the scheduler. Go has no priorities, and looks at the network mostly when a core is
idle, so a query of 1 ms took 70.

**Every queue was first come, first served**: the gateway's memory, its decoders, the uplink, the writer. The storm filled the first, and the
healthy got its 429s. Those that got in shared a request, and so a reply, with the storm.

**A fifth of the servers' time went on looking up duplicates.** A batch that was turned away came back as `Unknown`, so its whole request
went to the next server, and then the third.

## What was done

- `share.Meter` learns what each producer usually sends, while there is room. What goes beyond is *bulk*. A fixed allowance would not do:
  any that fits a large host lets thousands of newcomers through at once. Bulk is ordered too, lightest first, and a refusal is refunded.
- The uplink has a lane for each, so that they share no request. The writer takes usual batches first, and answers `Busy` for bulk that has waited
  2 s, which is not passed to another server.
- Nothing overtakes in the log, so the bulk there is kept to about 200 ms, by a window that follows the time until *every* copy has applied it.
  Otherwise the quickest server would set a pace that the slowest could never keep.
- Followers take turns to apply bulk, and leave a quarter of the cores, at least one. Usual records take no turn.
- A gateway that refuses anybody tells the cluster, which then declares nobody absent. Before, the server was always full too, and knew.

| | before | after | after, with other changes, on a busier machine |
| --- | --- | --- | --- |
| load average of the 32 cores | 1 to 2 | 10 to 17 | 55 to 77 |
| recurring queries, p99 of the whole run | 161 ms | 13 ms | 27 ms |
| their median during the storm | 43 to 78 ms | 1 ms | 2 to 6 ms |
| longest wait of a healthy producer | 22.1 s | 0.35 s | 1.5 s |
| watermark's age at p99 (about 15 s in any scenario) | 32.6 s | 14.9 s | 14.7 s |
| the storm's pushes that were saved | 2,055 | 4,980 | 5,740 |
| a server's peak memory | 882 MiB | 536 MiB | 377 MiB |

One run each. The storm gets more done on one core than it did on two.

**Lightest first starved some.** With 8,000 collectors loading history on real machines, about 8 hosts in 100 waited over 170 s: a refused
request grows, and so is refused again. They were not absent either, so fleet-wide queries were stale. Bulk now counts as lighter the longer its producer has had nothing taken.

## Memory

A server's request bodies share 256 MiB, and a gateway's pushes likewise; a large one must leave room for smaller ones. The worst push in
`TestBombsAreRefusedInBoundedMemory` went from 336 to 150 MiB allocated, by doubling the columns where `append` grows them by a quarter, and by
lower limits. Four are decoded at once, where it was eight.

## What is left

Deafness is for a whole shard, so a host that dies during a storm holds its queries' watermark until the storm ends. Excusing only the producers
that were refused would mend that, but a gateway refuses some pushes before it knows whose they are. Shares are in bytes, which understate new
series, and by producer, so a storm of many tiny producers is all usual.
