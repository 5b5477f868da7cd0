# Nobody is rationed beside idle cores

> Current. [Rations](rations.md) fall only while no core is idle, and come back as fast once one is. Rounds give way after people.

## The problem

In the whole fleet's bad day, on eight servers of 8 cores, the drain took 100 s and nearly every dashboard failed. Meanwhile 9 to 11 of the live servers' 56 cores were idle, and 1,500 queries a server stood at the gate or behind another viewer.
A server answered 50 to 120 queries a second, where it had answered 950.

- Shares halved whenever a late record had waited 100 ms and the process used 65% of its cores. They halved four times a second, and doubled once in 2 s. So one wait in 2 s, for any reason, kept them least.
- What the backlog waited for was not cores. Four of a server's six followers were waiting for their logs, while each gateway held 150 pushes.
- A region that limps is a slow backlog, and stayed one for 30 s. So a real drain began with readers already rationed.
- Rounds had the same share as people, but small mends take no turns, and those of rules have no ration. Mends took 390 core-seconds in 80 s, at 87 µs for one host in one view.

## What we weighed

| option | |
| --- | --- |
| **Look at the cores four times a second. If an eighth are idle, and at least 0.4, double the shares and halve none** | Chosen. Whatever holds a backlog up, readers have what it cannot use |
| Mark a sender as slow by itself, if it gains nothing while no record waits | Not built. A gateway that has just started is slow by itself too, and its backlog would then never count |
| Delete the measure of pace | Not built. A quick drain fills the cores, and would take them all from readers |
| **End the 30 s once the backlog comes at four times the live rate** | Chosen |
| **Rounds are halved twice less than people, as late rules are** | Chosen. It was not run by itself |
| Have readers give way to any backlog while they are being refused anyway | Not at first: with readers at their least, acks had still taken 200 to 400 ms. See [the sprint](#the-sprint) |

`vouch_core_share` shows the shares.

## What it gained

One run of the whole fleet each. The second also has quicker acks, and other work on queries.

| in the drain | before | after |
| --- | --- | --- |
| people's share, at each look of each server | not shown | whole at 77 of 84 |
| idle cores of a live server | 1.3 to 1.6 | 0.4 to 1.3 |
| dashboards that failed, from 140 to 180 s | not counted; a server answered a tenth of its queries | 34% |
| the backlog was in after | 102 s | 90 s |

**The day is still missed.** It recovered 103 s after the last fault.

## What stands in the way

The cores are now full. Of 3,100 core-seconds, people's queries take 19%, new steps, rounds and builds 16%, applying 11%, mends 10%, garbage 8% and rules 7%.

- **Acks take 220 to 500 ms, so the dark region comes at a little over twice the live rate.** That is just too quick for rations. Of the waiting submissions, 45% are in the log, 30% wait for other servers and 25% are in line. A follower is busy a tenth of the time.
- **Rounds are put off for everybody while hosts return.** Mends rise from 50 to 5,000 a second on each server, two thirds of them for panels. We think that most are for the limping region, and did not show it. Rounds of the views that no returning host feeds would spare some.
- A backlog's changes share an entry of the change log for a second, which can reach back beyond the served position. Panels then mend a step of hosts that they name. That is from reading.

## The sprint

On the storm's day, with quicker acks and gateways, a quarter of the fleet came at 2.1 times the live rate, which is not slow. So nobody was rationed at most looks, each server had half a core idle, and a submit took 100 ms for the rush's 10.
The backlog lasted over 100 s, and from its 25th second every dashboard failed. After a power cut, with no readers, the same cluster saved twice as many pushes.

People now also give way to a backlog of up to four minutes that comes at 1.5 times the live rate or more, while a fifth of their queries are refused as overloaded. They do so until a quarter of the cores are idle.
Rules and rounds do not. A bad day on which a tenth were refused at the worst had 2,400 failures, and would have had more in a sprint. Those with a quarter and more had 23,000 and 36,000.

| one run each | before | with the sprint |
| --- | --- | --- |
| the storm: the backlog was in after, s | over 105 | 60 |
| its slowest 1% of pages, s | 45 | 14 |
| its failed dashboards, until the run ended at 300 s | 36,100, and going on | 36,800, and falling |
| the bad day: failed dashboards; recovered after, s | 17,800; 85 | 9,800; 67 |

**It does not empty the machine.** With people at 1/128, the storm's servers had 0.5 to 1.1 cores idle, and acks took 210 ms. Steps and rounds took 1.4 cores of each, applying 1.0, rules 0.6, and mends for peers and rules about as much.

**One server's ration fails every server's dashboards,** since each held view needs all writers. In a later bad day no backlog counted as slow, but one server [favored a long round](rations.md#the-round-after-the-backlog) for 30 s, with people at 1/128.
Failures rose from 45% of the dashboards to 99%. A round is now favored only while a fifth of the queries are refused anyway. On that day they were, so this would not have saved it: [held steps](builds-have-their-own-turns.md#held-steps) had begun it.

**Why is anything mended for hosts that are catching up?** A twentieth of the storm ran with late acks held for 1.2 s, and a count in each mend. Of 18,000 hosts that were mended, 35% were for rules, which never name them.
Another 52% were for panels that had nothing withheld. In a sample, all of those views had a result for each host or series, such as `rate(x[5m])`. A named host's own series are shown, so they must be right.

**A wrong guess:** that applying late samples sets the pace at full size. It does so only where the cores are few.

**Tests.** `TestNobodyIsRationedBesideIdleCores` and `TestAQuickDrainIsNotSlowForTheLateSendersBeforeIt`.
