# One URL for queries

A dashboard that asks a frozen server waits for as long as it is frozen. A gateway now passes queries on, and moves on from a server that is silent.
With one of three servers frozen for 25 s, the p99 of dashboards over that minute fell from 24.6 s to 12 ms.
