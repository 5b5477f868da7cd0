# Quick acks for senders that wait

> Current. The pushes of a Prometheus's queues leave all gateways on one beat of 8 ms, and do not wait for a server's group commit.

At full size an ack took 107 ms at the median, where two round trips and a sync take 6. A push has batches for every server, and takes as long as the last of them.
Each of a gateway's eight routes had a timer of its own, of up to 42 ms, so the last was nearly always a whole period away. It then waited for a server's [beat](beat.md) of 20 ms, and again for the unluckiest of eight.
