# Keeping 40,000 collectors out of step

> Current. Keeping 40,000 collectors out of step.

Forty thousand collectors that all act at the same moment, or all retry at once, can bring down a cluster that would carry their average load.
We spread them over the servers and over time, and made them retry more slowly and on fewer servers.
When all servers begin to refuse, the busiest second fell from 131 times the mean load to 11.9.

`TestAFleetDoesNotStampede` runs the real uplink, streams and spool on a fake clock, against eight stand-ins that count requests and say that
they have 5,000 producers each. These are from `-hosts 4000`, with two seeds. A figure is the busiest second, in multiples of the mean
steady load, which for the whole fleet would be 8,000 requests a second.

| | before | after |
| --- | --- | --- |
| servers in use a minute after the start | **2** | 8 |
| batches, steady, and when a server dies | 5.0 | 2.6 |
| plan fetches after a change | 2.6 | 0.28 |
| batches when all servers begin to refuse | **131** | 11.9 |
| batches while they go on refusing | 18.3 | 2.7 |
| requests for the list of servers meanwhile | 17.4 | 0.15 |
| batches when they return, and every spool is replayed | 5.4 | 3.5 |
| servers in use three minutes after two were replaced | 9: a drained seed too | 8 |

- **The seeds got everything.** A collector preferred whoever had last answered, and the first answer always comes from a seed.
- **A failure was tried on every server**, at first ten times a second. Now on three, then two, moving on through the list; a refused connection
  costs nobody anything and is not counted. Retries cannot slow beyond 4 s, or a producer would be overdue before it saw that the cluster was back.
- **Every batch came within 300 ms of a boundary.** That is right for a small fleet, so the server now says how many producers it has, and
  the spread follows, up to 3 s. The watermark of a large fleet is that much older. Plan fetches likewise.
- **A spool is bulk** ([fairness.md](fairness.md)), so a region that returns waits behind those that never left.

The stand-ins answer at once and have no sockets, so this says nothing about connections, TLS handshakes or a slow cluster. A collector keeps one
connection, and a second for a while if it fetches a plan during a request. The first second of a total outage is still 12 times the mean.
