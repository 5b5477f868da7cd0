# Rarer collections of garbage

> Current. How often a server and a gateway collect, when their heaps or their connections are many.

**The problem.** On [the whole bad day](../../runs/where-the-bad-days-time-goes.md), garbage took 2.9 of the servers' 15.9 cores in calm, and 5.5 afterwards. Each server had 2.4 to 5 GB live, of the 26 GiB that it was given, and collected every 6 s.
A dashboard asks all eight servers, so about half of them met a collection. A gateway with 8,000 connections collected every 1.3 s, under a soft limit meant for large pushes, and that took a quarter of its time.

| option | outcome |
| --- | --- |
| every 15 s on any server | Not taken. A small server would pay up to twice its memory, to save a tenth of a core. |
| by the share of the machine's cores | Not built. Servers that share a machine each take all its cores for their own. |
| **a pause of 6 s for each GiB that is live, from 4 to 15 s** | The moments have since [become the same on all servers](collecting-together.md). Under 0.7 GiB nothing changes. Garbage may still reach only the size of the live heap, and now a quarter of `--memory` at most. |
| **a gateway gets room for garbage by its goroutines' stacks** | Connections are what make its collections dear. One with few takes no more memory than before. |

A gateway also gave each read that took over 20 ms a second goroutine, and woke them all whenever any server's state changed. Now a read gets one only when its own server is in trouble.
One connection to each server, with frames of our own, was weighed again and not built. A dashboard's 17 panels go to 16 pairs of gateway and server, so there is nothing to gather, and the system calls would stay.

**Measured** in the next run at full size, once, beside other changes. Garbage took 1.6 of the servers' cores in calm and 2.7 in the rush, and 0.1 of the gateways' in the rush, where it had taken 1.0. A later run's servers had 40 GiB in calm, for 30.
