# Servers collect their garbage together

> Current. All servers start their collections at the same moments of a step, since every push and dashboard waits for the slowest.

## The problem

In [the whole fleet's drain](../../runs/where-the-bad-days-time-goes.md) a server's mean submit was 0.14 s, and yet a push took 0.56 s. We first put that down to the wait for other servers, and to convoys.
But the dumps of goroutines showed whole servers standing still, one at a time, with up to 49 requests waiting. Each such spike ended with a collection:

| server 7: a collection ended at, s | 150.7 | 167.4 | 185.4 | 207.1 | otherwise |
| --- | --- | --- | --- | --- | --- |
| its mean submit in those 5 s | 1.09 | 0.59 | 0.53 | 0.86 | 0.11 to 0.3 |

A collection took 6 to 7 core-seconds, on four workers, since the threads are [doubled](../queries/bursts.md). With the drain's other work that is more than eight cores, so it lasted about 3 s, and no worker was ever idle.
Each server began 15 s after its last had ended. Seven servers that are each slow for 3 s in 18 leave a quarter of the time in which none is.

## What we weighed

| option | |
| --- | --- |
| Collect less often | A server makes 300 to 530 MB of garbage a second in the drain, and is already at a quarter of its memory |
| Keep to two workers | Go takes a quarter of the threads when a collection starts, and their number cannot change until it ends |
| Have a collection take its cores from the one queue | Not built. Crowded cores already take most turns away within half a second |
| **All at the same moments** | Chosen. It is no less work, but five sixths of the time no server is at it |

The moments are 10 s into each step by the wall clock, when new steps and rules are mostly done. A heap under 1.9 GiB also has the moments half way, and one under 1 GiB the quarters.
A server whose garbage reaches its bound collects at once, as before. It is back on the beat as soon as a quarter of its live heap is garbage there. A wrong clock only loses the gain.

**The first run at full size kept the beat only until the drain.** Garbage then met its bound, the size of the live heap or a quarter of the memory, after 11 s, and the collections spread over 5 to 8 s of each step.
A heap that is collected once in a step may now have twice its size in garbage, as long as both fit three quarters of the memory. That raises a server's peak in an incident by a few GiB, and not in calm.

Servers that share a machine gain nothing, so no run on one machine can show this. [The runs](../../runs/what-a-drain-waits-for.md) have what is known.
