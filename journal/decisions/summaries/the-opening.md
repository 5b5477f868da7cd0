# The opening, and a server's death: panels wait, and stay where they are

> Current. A panel waits for up to 25 s, apart from the crowd, unless the overload lasts. A pause no longer moves a server's panels, and a line of viewers shares one read.

## The problem

At full size, [1,400 to 1,800 dashboards failed in each 10 s](../../runs/where-the-bad-days-time-goes.md) for 40 s after 2,000 undeclared ones were opened, "with 15 cores idle".
We read that run's profiles, goroutines and counters server by server.

**Those cores were not to be had.** Each server had 1 to 2 of its 8 idle, which is the margin that [the turns](../queries/one-queue.md) leave for the network, and three lost 2 to 4 more to their hosts.
Nearly all the builds that were waiting stood on those three. The builds were about 250 core-seconds, and there was little waste among them: a shard did about 11,000 where 9,300 were needed.
So the opening takes those machines well over 2 s, whatever the order. Four rules then made it fail.

| the rule | what it did |
| --- | --- |
| With over 256 queries in a server, nobody waits for more than 2 s. With over 512, a viewer of a load is refused at once, and a held panel that is loaded has 50 ms | The loads' own viewers were that crowd: 360 on a server, 12 s into the opening. So first loads also broke refreshes. A refusal spared nothing, since the load goes on |
| A gateway passes over a server when half of about its last 16 requests took 100 ms | At 500 requests a second that is any pause of 150 ms. It happened nine times between 42 and 142 s. Each time an eighth of all panels loaded anew elsewhere |
| A viewer who has waited for a panel's lock cuts where it arrived | While late samples came, each needed a read of its own, after the one before. The home of the busiest panel had 670 to 900 in that line for 30 s |
| A query is a panel only if the plan knows its shape, or it has come before | The first looks of a new dashboard over hundreds of hosts stand in the line of one-off queries, and are then built again for their refresh. The bad day has no such dashboard |

## What changed

**Chairs.** A lasting overload must refuse, and soon. A line of first loads is no such thing, as each is done once, and nor is the line after an election.
So a panel takes one of 1,024 chairs. It then does not count towards the crowd, and waits for the gate, a lock, a load or the writers until 25 s after it came. Without a chair the old rules hold.
Once a server has had over 256 queries for 6 s, the refreshes of undeclared panels lose their chairs, and after 20 s their first loads do. Planned panels keep theirs, and have a further quarter to themselves.
Once three quarters of them are taken, one-off queries over raw samples are refused at once. A gateway now has 2,048 connections to each server.

**A server is slow only if it stays so** for about 2 s.

**The first viewer in a line cuts at the newest position,** unless the cache or a round already has all that it must see. That cut then does for all behind it.

**A template makes a panel.** If the server has seen the same text and step with other strings in it, the writers build its first look, unless the exact path is idle. Somebody who tries out thresholds still gets raw samples.

**The graphs of one or two hosts go with the steps,** at the reader and at the writer. They are 62% of the first loads and 1% of the work, and stood in one line with the services'.

**A refresh that reads some minutes again is still a refresh.** In a backlog, every held panel is one. It used to go as a graph, which may put off no step. So its newest step was built for it alone,
in the line of first loads, at up to 1,000 builds a second on a server. It now asks promptly first, and nothing is mended or built until every writer has said that it puts no step off.

**A first load leaves a writer that lags.** New builds already went to another replica, but those of the first seconds stayed, and they have the most viewers. In one run at full size a server had half of its cores,
and did 11 to 150 builds a second where the others did about 1,000. For 20 s each server had 230 loads and 830 viewers waiting, with up to 4 cores idle. A load now looks again every 2 s.

**Builds are a fifth cheaper.** Sums and rates have loops without calls. A row of cells was weighed before and after each producer's values, and is now only if they can have made it heavier.

## What each gains by itself

| change | measured by | before | after |
| --- | --- | --- | --- |
| chairs, and the line for few hosts | queries refused a second at full size, from 40, 50, 60, 70 and 80 s; one run each, with one-off queries among them | 137, 1,679, 1,201, 695, 327 | 0, 0, 0, 104, 79 |
| the newest cut | reads for 12 viewers, with a late sample between each two | 12 | 2 |
| sums, and no weighing | `BenchmarkOpening`, µs a host, side by side on a busy machine | 1,331, 1,382, 1,622 | 1,152, 1,323, 1,378 |
| rates | the same | those | 1,077, 1,116, 1,314 |

The second full-size run also had changes to ingest and to garbage collection. Three shorter runs of the benchmark in turn had 1,498 to 1,723 µs, then 1,134 to 1,371, and then 1,164 to 1,267, so the gain of the rates is within its noise.
The template, the line for few hosts, the long refreshes and leaving a writer were not timed by themselves. Nor was the gateways' patience. A run without it moved the panels of five servers. One with it, up to 109 s, moved those of the server that was slow, and briefly of one other.

With all but the last changes to the chairs and leaving a writer, and with the work on backlogs, **half the fleet's whole bad day failed no dashboard** on a quiet machine, in one run of `982d93df`.
Its worst minute had 267 ms for open dashboards and 1.4 s for all. In the opening those were 208 and 813 ms in the worst 10 s.
On five crowded cores at 0.07, `923369b8` failed none either, but had 1.7 and 7.3 s.

## A death by itself

The bad day without its dark region ran at 0.08 of the fleet, on six servers and five busy cores. One server was killed in the rush.
No dashboard failed. In those 10 s the open ones had a p99 of 244 ms, as before, and 75 of the 195 undeclared ones took 1 to 5 s. All were back after 7 s.
Nearly every undeclared dashboard has a panel that has lost its home, and must be loaded whole. The new writers built for 2.5 core-seconds, a third of the opening. So the death costs little, and what made it fail was the 2 s.

`stampede.py`, the other rush, ran likewise at 0.07 with a kill. No panel was refused as overloaded. The worst minute had 959 ms for open dashboards and 5.1 s for all, while a compiler shared the cores.
On `fbadb69f`, at 0.05 and a quieter machine, they were 128 and 196 ms, and all 300 checked answers were right. It has not run at half the fleet, and a death by itself has not run above 0.08 with cores enough.

## Wrong guesses

- **That only a new panel needs a chair, and may have it without limit.** In the backlog at full size, the dead server's panels could not be loaded for a minute, and their viewers kept about 1,000 chairs on each server.
  The client then had 20,000 queries in flight, and could send no more.
- **That 1,536 chairs do no harm.** In another run two servers lost 4 to 5 of their 8 cores to their hosts, and the others' builds got 0.3 to 1.4 cores each. All chairs were taken for 25 s, and the client again had 20,000 in flight.
  That failed declared dashboards too, and its pushes fell behind. **So that opening went worse than it would have with refusals.** The run with healthier machines never used more than 910.
- **That it is enough to hand out fewer chairs after 15 s of their full use** (`99495448`). A bad day at 0.07, whose cores a compiler shared, kept 300 to 480 on each server from 160 s, mostly behind the locks of loaded panels.
  That was never full use, but it was all of the client's 2,048 connections. Declared dashboards took 7 to 12 s at the median, and the run did not recover. So an overload is now judged by its age, and those who are seated are sent away too.
- **That open panels should borrow chairs on an account of their own** (`ad4628d6`). It was charged when a chair was left, up to 25 s late.
- **That steps were being built twice,** or that the writers sat idle between jobs. Neither is so, except on a replica that stands in for a slow writer.

We weighed having a refresh stop short of a step that a writer is slow to give. That makes answers staler, and with chairs it would save no failure. It was not built.

## What stands in the way

**At full size the opening has passed only where no machine lost many cores.** In two runs of four a server lost half of them, the chairs filled, and 340 to 1,200 queries a second were refused for 30 s. Leaving a writer came after all four.
The fourth had quiet machines and gateways of 8 cores. It refused 0, 0, 103, 24 and 0 queries a second from 40 s on. From 50 to 60 s an answer took about 0.3 s on average, so first loads probably still miss their 2 s.
The whole rush takes 35 to 38 of the 64 cores, and the network 6. No part of it is large: summaries take 7.5, answering 6.3, one-off queries over raw samples 4.7 and garbage 3.2.
A crowded server gives undeclared work two turns, which came to under one core. More would be taken from the declared panels.
Those wait 30 to 45 ms for a lease's echo in the rush, since each of its hops waits for a core. A dashboard waits for the slowest of twenty.

## What stays

The line of first loads stays. It keeps the planned graphs that come from a dead server off the cores that refreshes need.
History and warming for learned views stay too. A view of weeks, or a dear one, is never held, and warming is the same few lines for declared and learned queries.
