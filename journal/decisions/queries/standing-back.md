# Long work stands back until the network has been looked at

> Current. A task yields its core by waiting for a byte on a pipe, since `runtime.Gosched` lets no message in.

## The problem

In the whole fleet's rush, a server's mean time for a submit rose from 14 ms to 200, with more than one of its eight cores idle on average. An acknowledgement takes about ten hops, and a sender's queue has one push in flight.
So senders fell behind, all samples became late, and repairs fed on that.

[The one queue](one-queue.md) already left a core free, and had each task call `runtime.Gosched` every millisecond. But that puts the task in the runtime's global queue, and a core looks there *before* it polls the network.
Seven tasks and two workers of the garbage collector are more than eight cores, so that queue is never empty. The network is then polled only by the runtime's monitor, every 10 ms.

## What we weighed

| option | |
| --- | --- |
| Leave more cores free | It would take three of eight to be safe beside the garbage collector, and they would idle in a rush |
| Sleep for a moment | A timer makes the task runnable again before the core gets to the network, unless it is long |
| **Wait for a byte that the task has written to a pipe** | Chosen. Only a poll can wake the task, and that poll finds every other message too |

It costs three system calls for each millisecond of work, and none while a core is idle. Long work now runs only when a core has nothing else, or at the monitor's next poll. It still gets a slice as long as it has stood back, up to 10 ms.

`BenchmarkARoundTripBesideTasks` has five tasks on four cores, and times a byte's way over TCP and back. These ran alternately, on a busy machine.

| | `Gosched` | the pipe |
| --- | --- | --- |
| mean, ms | 22.9, 20.8, 13.9 | 0.66, 0.67, 0.70 |
| p99, ms | 56, 51, 24 | 3.5, 3.4, 3.4 |
| cores that the tasks got | 3.0, 3.6, 3.8 | 3.6, 3.7, 3.7 |

At full size, the next run with it kept all senders punctual through the rush, at 600 pushes a second and a mean submit of 60 to 120 ms. That is one run, and had other changes too.

## A line for each class

The queue had one list of waiting tasks, and searched it at each turn. Once every mend took turns, a thousand waited on a server, and that search took 3% of all cores under the queue's lock. Each class now has its own line.
If a mend has waited for 2 s, further readers leave their repairs to the writer. And a job takes on no further core while its class has a line: at full size, 200 such helpers waited on each server, and their jobs waited for them.
