# Readers' time is rationed while a backlog is short of cores

> Current. While a slow backlog waits for cores, people, rounds and the rules of its own hosts each get a share of the time, which halves until it waits no longer. [They now heed idle cores](rations-and-idle-cores.md).

## The problem

A cluster that was 62% busy did not recover from 45 s without its gateway: [the bug](../../bugs/fixed/ingest/readers-kept-a-backlog-from-shrinking.md) has the workload.
Three servers and the gateway shared two cores. These are cores, each from one profile of 15 s of all four.

| | calm | stalled, 15 s after the gap | stalled, 100 s after | with rations, 15 s after |
| --- | --- | --- | --- | --- |
| pushes saved, to the live rate | 1 | 0.7 | 1.0 | 2.6 |
| applying logs | 0.18 | 0.26 | 0.32 | 0.72 |
| the gateway, submits, the log and HTTP | 0.48 | 0.26 | 0.25 | 0.41 |
| rules, with their mends | 0.03 | 0.49 | 0.14 | 0.13 |
| queries | 0.06 | 0.25 | 0.41 | 0.05 |
| their mends | 0 | 0.13 | 0.18 | 0 |
| rounds | 0 | 0.10 | 0.12 | 0.10 |
| new steps, and the further cores of any job | 0.07 | 0.13 | 0.17 | 0.11 |
| garbage | 0.10 | 0.16 | 0.17 | 0.21 |
| the rest | 0.18 | 0.09 | 0.13 | 0.13 |
| idle, or not sampled | 0.90 | 0.13 | 0.11 | 0.14 |

In the stall, taking samples in had a quarter of the cores. What it waited for was a core: a submit took about 2 s, where a push spans 1.4.
Two thirds of the rules' time went on readings that guess at samples which were on their way. The gate and the turns bound how many readers run at once, but never to none, and one that always runs has a core.

## What we weighed

| option | |
| --- | --- |
| Fixed rests, as 0.5 had | They were [deleted](../summaries/who-waits.md), since cores idled at full size |
| Readers wait whenever a follower has records in hand | Not built. In a drain that is always, even on idle cores, and it does nothing for a gateway or a server on the same cores |
| Fewer passes while late records are slow | [Tried before](../../runs/what-a-drain-waits-for.md#a-whole-fleet-that-is-a-minute-late). It also hit drains that were about to end, and failed twice as many dashboards on the bad day |
| **A bound on time, which tightens only while a backlog is slow and waits for cores** | Chosen |

## The design

Each follower measures its late producers' pace, as `store.gain`. A backlog is slow once it has come for 7.5 s without reaching twice the live rate.
If its records then wait for 100 ms on crowded cores, the shares halve, up to four times a second. They double every 2 s. So a quick drain or an upload of history costs readers nothing, and nor does a sender that is slow by itself on idle servers.

| line | what it has | least share of the cores |
| --- | --- | --- |
| people | the gate's passes, and the turns of mends, builds, held views, history and exact queries | 1/128 |
| rounds | their turns, and since then those of held views' new steps | 1/32; at first 1/128 |
| late rules | the steps of rules whose own hosts are sending the backlog | 1/32 |
| none | applying, new steps, and all other rules | |

- A late rule takes the newest cut when its turn comes, so it guesses at less.
- Views that wait for the backlog get their steps together with the next usual one, so each host is read once.
- While a rule waits for a slot of the exact path, the queries that hold those have no ration.
- A convoy waits for the one under way if verdicts take over half of a push's span. That was twice the span, so just above the live rate convoys stayed in pieces.

## What each step gained

The first build had the people's and the rules' lines, and a rest between rounds. With calm at 66%, it drained a gap of 45 s in under a minute. The rest is for calm at 77% and no gateway for 60 s.
**Each row is one run,** on a busy machine. The rates are to the live one, from 45 to 135 s after the gap.

| build, each with those above | rate | what the profile showed |
| --- | --- | --- |
| none | 0.6 | |
| the first | 0.9 | The pace took two scrapes to tell, which was 25 s. New steps and rounds took 0.6 cores |
| late views together, and longer rests of rounds | 1.0 | A round that had begun ran on. Applying cost 2.5 times as much for each sample as in calm |
| slow until shown to be quick | 1.0 | |
| whole convoys, and half the least shares | 1.4 | Taking samples in has two thirds of the cores, and garbage a tenth |
| rounds in a line, in place of their rests | 1.2 | The same. It gained nothing that one run shows, but it is a bound, and less code |

With the last build, 2,400 hosts by pairs had no gateway for 60 s. Their backlog then came at 1.4 times the live rate, so it shrank, but was not in after two minutes.

**A wrong guess:** parsing a new plan took the turns of history, and so was rationed. A fleet of pairs that began with a backlog could then not load its rules. It now has no ration.

## The round after the backlog

With all of that, the backlog was in 50 s after the gateway was back, and dashboards failed for two minutes more. The shares had come back with the backlog's end. So readers mended 10,000 producers a second, each for itself, beside the rounds that would have spared them all.
A round that has taken longer than a step now halves the people's share while they stand in line to mend on crowded cores. Its own share and the rules' stay whole.

| build | calm | dashboards are whole, after the gateway is back | of 1,239 from 130 s on, failed |
| --- | --- | --- | --- |
| without | 72% | 170 s | 747 |
| with | 66% | 90 s | 0 |
| with | 64% | 90 s | 0 |
| with | 66% | **160 s** | **550** |

Each is one run on a busy machine, so **the gain is not shown, and the two minutes were missed in one run of three.** In that one the backlog itself took 60 s, and not 30. No run lost a page. In a profile of that time, half of the queries' cores were the rules', whose mends have no ration.

## What it costs, and what stands in the way

- [Timed on a quiet machine](../../runs/rations-timed.md), calm costs nothing that shows. **The bad day's worst minute was worse in each of three runs,** at a quarter of the fleet: 1.1 s for 0.9, 3.6 s for 0.4, and failures for 3.5 s.
- While the shares are least, nearly all dashboards fail, also those of punctual hosts. A rule that covers any late host stands in the line of late rules, [unless it reads only `up`](../alerts/rules-under-absence.md).
- A large sender that is always over 15 s late counts as a slow backlog. In a rush that crowds the cores, readers then give way to it.
- **A whole fleet that is late in a rush still falls behind.** The bad day's dashboards were opened as 97% of the hosts returned from a minute's cut, with calm at about 77%. In one run 0.5 to 0.8 of the live rate was saved.
  Queries had 0.06 cores, and rules 0.1. But applying took 0.62, four times the cost of calm for each sample, and new steps 0.4. Those of panels' views have no ration, which is the next thing to try.
- **A late sample still costs 2.5 times as much to apply as a punctual one.** That now sets the pace. And a restarted gateway sends every series list anew, so for 20 to 40 s it saves less than the live rate.
