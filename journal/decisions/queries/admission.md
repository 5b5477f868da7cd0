# Which queries a server works on

> Current. Which of people's queries a server works on in an overload.

Only queries over raw samples were rationed. Thousands of summary reads could run at once, and each had the same claim on a core as the goroutine that applies a log. Now a person's query needs a pass, the
panels that have been open for longest get theirs first, and all work for people gives way when logs or summaries fall behind. [The package's comment](../../../internal/sched/admission/doc.go) has the mechanism.

## The problem

These are from profiles of `58391f9b`, at an eighth of the fleet.

- After an outage, applying logs got 6% of the CPU while a backlog waited. Reads took 1.9 cores only to be refused.
- Estimating a query's cost came before asking for a turn, and took 2.8 of 7.6 cores in one overload.
- The plan grew from 3,680 views to 7,014 during an incident, and building it again for every few learned queries took 3 to 5% of the servers.
- An instant panel that lagged by 10 s read raw samples at 20 refreshes of 20.

## What we weighed

The losing options were reasoned about, and not built.

| question | options | choice |
| --- | --- | --- |
| What bounds the reads? | A share of the CPU, measured; or a number of passes | Passes. A process cannot tell how many cores it really has, under a quota or beside others |
| Who is refused? | The last to come; or the last to have been opened | The second. A dashboard fails if one of its 20 panels does, so refusals must fall on the same dashboards |
| Where is the gate? | At the HTTP port; or after the panel's results cache is locked | The second. Only there is it known whether a request adds one step or loads 240, and the waits for leases and repairs are over. All viewers of one panel then take one pass |
| When is a server behind? | When timers are late; or when its logs and summaries are old | The second, which is the harm itself. Queries look four times a second, so an idle server does not |
| What of a pass whose holder waits? | Wrap every wait; or notice that a line stands still | Both. Waits for other servers and the exact budget give the pass up. A slow regular expression, a disk or a lock is caught after 100 ms |

## The smaller changes

- **Refusing comes first.** A query that the plan cannot answer asks whether even the cheapest query would get a turn, before it finds its producers. Its estimate needs a first load's pass.
- **An exact query is not started too late.** It waits only until its timeout less the time that it is expected to take.
- **Nothing is learned in an overload.** The price is that a dashboard which nobody declared stays on the exact path, and is mostly refused, until the overload ends. A full exact queue alone is no overload, since learning is what ends that.
- **A plan of over 200 queries takes in learned ones every 2 s at most.** Below 4,000 it was built again for each server's proposal, so up to six times a second on twelve servers.
- **A lagging instant panel moves back to a step.** A time between two steps cannot be answered from summaries, so the watermark is held back, as it already was for the present.
  Widening "the present" from 2 s to a minute would also have moved a script that pushes a sample and asks for its time. So a query moves back only if an earlier request lagged by about as much, which a fixed time never does.
  A panel's first refresh is still exact. In an overload any time of the last 150 s moves back, since the lag of a queue is never the same twice.

## Numbers

The judge's `bad-day.yaml` at a twentieth of the fleet, with the ruler, for 200 s. Three servers and a gateway had two cores, where the incident wants nearly four. The builds ran side by side, once each, on a machine with a load of 50 or more.
No answer was wrong, and no page was lost or false.

| | with [one writer](../summaries/one-writer.md) | and all of this |
| --- | --- | --- |
| dashboards that failed, other than as `incomplete`, of 3,798 | 433 | 91 |
| panels refused as `overloaded` | 6,059 | 1,405 |
| open dashboards that failed or took a second, in the worst minute | 32% | 18% |
| recovered after the server's death | not in 58 s | 18 s |

Before the death, the run with the gate was the slower one: 312 dashboards took over a second, against 249. The server was then seldom behind, so nearly everything was learned in both.

**Without one writer, a first version made things worse.** At a load of 76, it refused 23,665 panels against 7,917. The servers were behind throughout, so nothing was learned, and the new dashboards never came up.
Open dashboards and pages did gain: 75% were bad in the worst minute against 94%, and the p99 of pages was 70 s against 139. That version left a server that was behind only one pass for refreshes.
Rules took a third of the CPU and people a sixth, so we took that to be the wrong place to save, and made it two.

**Late repairs count as being behind too.** A profile of the backlog had people's queries at a third of the CPU, mostly for ones that no plan has, while open dashboards were refused for want of repairs.
Such a refusal now tells the gate. And a new query of over 10 million samples is refused while the server is behind, since nothing can make it give way once it runs. This is one pair of runs as above, at a load of 60 to 390.

| | before | after |
| --- | --- | --- |
| dashboards that failed before the server's death; after it | 0; 574 | 262; 202 |
| recovered | not in 58 s | 20 s |
| p99 of pages | 45 s | 22 s |

The 262 came while that cluster used under one of its two cores, and the other 1.5. Other work on those cores is the likely cause, but that is not shown. An earlier run of *before* failed 491 and 145, and recovered in 32 s.
So the spread between runs is as large as these differences, and **all of this needs a quiet machine**.

## What did not help

**A ramp for new connections.** In [a rush](../../bugs/open/a-rush-of-dashboards-slows-summaries.md), thousands of viewers open the same panels, and the gate cannot tell them from the viewers that were there. So we let in the first
queries of new connections a few at a time. The scenario's p99 was 466 and 838 ms with that, and 289 without, at a load of over 100. Most of the slowest queries were sent while another to the same server was under way.
We take it that they opened a connection, and so stood behind the whole rush, as a gateway's would. The commit is "api: a ramp for the first queries of new connections".
