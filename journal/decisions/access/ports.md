# Strangers, web pages and private folders

> Current. Strangers' connections, web pages, and private folders.

Anybody who could reach a port could lock it with idle connections or declared bodies, and any web page could write to a cluster on loopback.
Now every HTTP port is served by one function, which keeps anonymous connections in a small pool of their own, gives them no body, and checks `Host` and origin.
With 2,100 silent sockets held against a limit of 2,048, a query, a health check and a status call all got 200, where none had.

## Connections

The old bound had one pool, and closed the longest idle. A socket that never speaks is not idle to `net/http`, so strangers pushed out clients and never each other.

| option | outcome |
| --- | --- |
| a short deadline for the first request | Not built. A stranger opens new sockets faster than any deadline that a slow link can meet. |
| a limit for each source address | Not built. A depot's hosts share one address, as do all clients of a load balancer. |
| one pool, strangers closed first | Not built. When known clients fill it, a health check has no place, and we cannot tell what a newcomer is until it has had one. |
| **two pools** | Every newcomer gets a place, at the oldest stranger's cost. Its first request decides whether it stays. |

The anonymous pool is counted in bytes, not connections. Headers may be 1 MiB, because a dashboard's regex in a GET can be long, and 4,096 unfinished
ones would hold 4 GiB. Counted as they arrive, all strangers together are charged 128 MiB at most. The 32 KiB for each connection is an estimate.

A server that was short of cores closed 145 honest connections in one run of `alerts-flood`. They had sent their requests, but it accepted new ones faster than it read the old.
Now, when the pool is three quarters full and its oldest connection has unread bytes, the port waits up to 100 ms before it accepts another.

What remains: a flood that opens 4,096 connections in the time of one real handshake closes that one too. Connections that are already known are not touched.
On an open port everybody has credentials, so there only silent connections are held back.

## Which names an open port answers to

DNS rebinding needs a name that the attacker owns. A strict list, of `localhost` and what the operator gives, would break `http://vouch:9090` in a container and every Kubernetes
name, and Prometheus drops the samples that such an error refuses. Checking only requests that look like a browser's fails too: over plain HTTP a browser sends no `Sec-Fetch` headers, and no
`Origin` with a GET to its own site. So the default accepts every name that cannot be registered, and the node's own. Only a name that could be public needs `--allowed-hosts`.

Go's `CrossOriginProtection` lets every GET through, as GETs change nothing. Ours cost time and are learned, so a GET that a browser marks as another site's is refused unless it is a link.

## Folders

One `umask` in `main`, and not a mode at each of twenty calls, since libraries create files too. A folder that the operator made is left as it is: `--dir /tmp` must not lock everybody else out of `/tmp`.
