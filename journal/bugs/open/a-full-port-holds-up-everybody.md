# A full port holds up everybody (open)

**How it showed.** Nine servers had a limit of 20,000 open files each, and so 10,000 places for the connections of up to 13,333 collectors. The manual asks for more.
The history had not loaded after 3.5 minutes. Each server had 7,000 connections in the kernel's queue, and gave 14% of its time to TLS handshakes. Peers waited in that queue too, and took each other for gone for up to 19 s.

**Found by.** The [run with 40,000 real collectors](../../runs/scale-out.md).

**Cause.** A full port closes the connection that has been idle longest. Collectors send in turn, so that one is the next to be used, and a few too many make all of them connect anew. The kernel's queue has no priorities.
Peers' connections were closed like any other. And a server passes on a stranger's batch over a connection of its own, so one of them was dialling its peers a thousand times at once.

**Fix.** Only in part, and not tried at size: peers and administrators now keep their idle connections, and a full port logs a warning. A peer's new connection still waits in line.

Not built: once a port is seven eighths full, serve a newcomer and close its connection with the reply, and evict only those that seem abandoned. By calculation that leaves a third of the handshakes.
But at a fleet's start most idle connections are left over from finding the servers, and a busy collector would then go without a place until those had aged. Calls between peers could move to the log's port.

**Test.** `TestCollectorsBeyondAPortsPlacesCostOnlyThemselves` in `internal/wire/access`, which is expected to fail.
