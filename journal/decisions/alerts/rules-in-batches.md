# Rules in batches

> Current. What a rule's step costs, in calm and with a region dark. [Less is read now](rules-under-absence.md).

A decision on one step of an alerting rule cost 0.7 to 2 ms, and with a region dark nearly 6. At 20,000 rules every 15 s, that is from one core to eight.
The work itself is to read a cell from each shard and compare a number, which should take a few microseconds.

## How it was measured

The judge ran `fleet.yaml`'s rules at a tenth, with hardly any dashboards and with the faults of `bad-day.yaml`: 2,100 rules on three servers that shared four cores.
The figures are CPU time under the ruler's goroutines in all three, from 20 s of profile, for each decision. They leave out the log's own work and background collection.
Each is one run, on a machine whose load was 30 to 60, where everything takes two or three times as long as on a quiet one.

| µs a decision | before | after |
| --- | --- | --- |
| in calm | 670 | 340 |
| of which the PromQL engine, which had not been replaced yet | 225 | 57 |
| of which the scheduler | 130 | 46 |
| the first steps with a region dark | not profiled | 3,100 |
| its later steps | 5,800 | 1,230 |
| of which the missing hosts' shares | 4,330 | 350 |

The engine's line fell though it still finished every rule, which shows how far the load sways these figures.

Later, with the flat programs in use and no faults at all, 1,300 rules ran on the old and the new build alternately, at a load of 30 to 110. The new one also had slabs.
A decision took 288, 319 and 277 µs before, and 115, 135 and 112 after. One more run, with the shorter wait that is told of below, gave 146.

## What each change gained

- **Flat programs finish a query** (`promql/finish`). Dividing two sums and comparing the quotient takes 0.7 µs, where the engine took 49.
- **The scheduler has an agenda.** It used to pass over every rule every 25 ms, its stand-ins' too. Now rules rest in a heap, and those with the same selectors wait as one party. With many rules it polls less often, so each poll frees a batch, which goes into one record.
- **Rules that differ only in numbers share a server,** up to 16 of them. They then share their scopes, their party and their missing hosts' shares. This was not measured alone.
- **A silent host's share is worked out once for 10 to 19 steps** (`ruler/whatif/still`), and kept for each host. That is the last line of the table.
- **No rule waits on a worker.** A step whose summaries are late goes back to the scheduler, and remembers which repairs it waits for. Before, it gave up after 2 s and began to wait for newer ones, so a long backlog could keep it waiting throughout.
- **A rule keeps its own prepared query,** 5.7 KB. It used to share the dashboards' cache, and each server asked every new rule's expression once, over 16 minutes, to warm that.
- **Decisions are packed in the log.** This gained less than expected: `BenchmarkStep` went from 5.1 to 3.7 µs a decision, and the bytes stayed the same.
- **Simple templates are not parsed.** One takes 1.2 µs in place of 50. The judge's rules have none, so no run shows it.
- **An edit keeps the rules of the other files,** and does not parse them again. Beside 100,000 rules, not parsing took one more rule from 3.7 million allocations to 0.24 million.

`BenchmarkADecision` then takes 33 µs of CPU for a rule on eight shards, at a load of 80. Half of that is reading and merging cells.

## Pages

Each is one run. No page was lost or false, and no checked decision wrong. The first two are the runs above.

| run | load | p50, ms | p99 | the worst minute |
| --- | --- | --- | --- | --- |
| a bad day's faults at a tenth, before | 30 to 60 | 1,295 | 14,314 | 15,457 |
| the same, after | about 40 | 432 | 5,481 | 14,807 |
| `bad-day.yaml` at an eighth, with its dashboards and senders | about 90 | 4,578 | 6,604 | 6,808 |
| `fleet.yaml`'s rules and faults at a quarter | 40 to 100 | 658 | 1,249 | 1,249 |
| the same at a twentieth, on six servers | 160 | 1,238 | 1,291 | 1,291 |
| `platform.yaml` at a fortieth | 80 | 2,212 | 2,373 | 2,447 |

The slowest page of the second run came with the first steps after the region went dark.

## Options that lost

These were reckoned, and not built.

- **An entry point for a whole batch,** with one cut and one fetch for each shard. A cut is eight atomic loads, and the mirrors' client already sends the calls that wait together in one request. So 96 workers for distant shards get that, and rules keep to the one certified path.
- **Having the shard compute the shares with its step.** It would do so for every view. Only the rules with a result or an alert need one.
- **Keeping a share for each set of hosts.** One host that comes back spoils its whole set, and on a bad day some always do.
- **Leaving out the second reading where it can only confirm the first,** as in `sum(rate(x[5m])) > 10`. That is guessing from syntax again, which [two readings](two-readings.md) ended.

## Wrong guesses

- At first only live rules gave their workers up. On the whole fleet, ten rules that were catching up then held all of them.
- At first a rule forbade the shards to put its step off. With slabs, each rule that came early then had the writer compute its view alone. Now that is so only with a small plan.
- Once one rule had asked too early, the others waited up to a second for the shards to finish the step. They mostly waited all of it: the median page took 0.8 to 1.1 s, against 0.1 to 0.3 on the old build. With 200 ms it took 0.3 s.
- Steps ahead are wasted on a host that is sending its backlog, so it no longer gets them. That was not measured. Before it, second readings took up to 37% of starved servers' CPU under a large backlog.
- A fuzz test holds the kept shares to readings from raw samples. It fails if revisions are ignored, but not if deletions are. `TestADeletionEndsTheKeptShareOfASilentHost` does.

## Reading less of a missing host

On the bad day at a quarter, on six servers, rules took 1.4 cores. Two fifths of that went into the missing hosts' raw samples, in bursts. They were read twice, once as saved and once with 20 minutes before the gap.
Yet most series are carried on from their last five samples. The least that a step must read is the rule's window, once.

Now both sides come from one read, which begins 100 s before the gap. A series whose course that does not settle, such as a counter that was standing still, is read further back by a second, narrower request. No decision changes.
`BenchmarkAnExchange` lacks 1,200 series that were scraped every second, and over a third of its counters need that second request. Old and new ran alternately on one core, at a load of about 100:

| ms | before | after | MB allocated |
| --- | --- | --- | --- |
| `sum(rate(x[1m]))` | 175, 135, 147 | 66, 34, 41 | 88, then 7 |
| `sum(rate(x[5m]))` | 174, 135, 218 | 89, 56, 65 | 93, then 17 |
| `sum(avg_over_time(x[1m]))` | 178, 169, 188 | 28, 19, 24 | 88, then 4 |

The price is that series are held in memory, so hosts are taken in batches of about a million samples. Windows of over two hours, a silent `up` and selections of over 64 MiB are still streamed twice.
Borrowing that memory from a pool later took the allocations to 4, 5 and 3 MB.
We did not shorten the 10 minutes from which a slow counter takes its slope, since that would change pages. Sending the patches to the shard's owner would have saved only the encoding, about a third.

Two smaller costs in the same profiles went with it:

- A scope of a few hosts counted them all again whenever the shard's log of transitions was longer than itself, which on a bad day is always (8%). It now asks each member for its last transition.
- Each of 96 workers waited for the other servers' echo, and woke at each one's (3%). The scheduler now waits once for a batch, and so does a round of rechecks.

Neither was measured by itself. A bad day at a tenth, with Prometheus's queues, still had 15 s of CPU for 2,000 rules in the 20 s around the first dark step, four fifths of it for second readings. No dashboard was slow then.
We guessed that split scrapes kept shares from being reused. A count showed otherwise: from the second dark step on, over nine in ten missing hosts had shares that can be kept, and three in four of those were reused.

## Readings that cannot end an alert

The benchmark's gain did not show in a cluster. With only 8 minutes of history and slower scrapes, the cost was about 20 µs for each series, spread over finding, patching and evaluating it. Rules still took a third of all CPU as a region went dark at 0.4 of the fleet.
So fewer series had to be read. Most readings were for alerts that were firing, and still true with the missing hosts gone. In a group that falls short, the policy makes such an alert true or unknown, and it fires on either way. A test goes through every combination of readings to show that.
It now stays true without them. No page changes. The price is that it carries `vouch_partial` and a fresh value, where it might have had `vouch_unknown_since`. Where the group does not fall short the reading is still taken, since it may resolve the alert.

`bad-day.yaml` ran at a twentieth on three servers, with all 100 rules on regions and Prometheus's queues. These are CPU seconds for deciding, in 20 s. Each line is one run, at a load of 60 to 90, and further runs were lost to a load of 200.

| | going dark | dark | the backlog |
| --- | --- | --- | --- |
| before | 3.19 | 2.76 | 0.65 |
| one shorter read | 2.25 | 2.97 | 0.84 |
| and no reading that cannot end an alert | 0.29 | 0.82 | 0.56 |

On six saturated servers at a quarter, rules and their remote reads had taken 26 s in the same 20 s of darkness, and took 6.6 s with all the changes above, and others. That is still about 1 ms a decision.
The judge's rules are unusual in that about half of them fire. With few firing alerts both the cost and this gain are smaller.

In the last line, a rule's exchange of over about 60 series also waits for the exact budget. One of ten times that size used to pass it by, so sixteen workers could take all the cores. That was not measured by itself.

## 100,000 rules

`platform.yaml` at a twentieth ran on six servers and 13 cores, with all of its 100,000 rules, of which about three quarters differed. So each rule had a twentieth of its hosts. In one run of five steps, none was skipped and no page was lost or false.
Pages took 2.5 s at the median and 3.3 s at most. The ruler's goroutines took 0.57 cores, about 170 µs a decision.
Rechecks were 41% of that, since some request is always late and a range of steps goes to the engine. Letting revisions gather for longer would leave the last minutes of the 15 unchecked, so that was not done.

## A frozen zone

Pages once took 23 s [with a zone frozen on the bad day](../replication/zones.md#on-the-bad-day). At a fiftieth of the fleet and with no other fault, each zone was frozen in turn, one for 100 s, and the slowest of 100 pages took 1.2 s.
At a tenth, with a backlog and a limping region beside the frozen zone, the slowest took 15.7 s, and some rule was 25 s overdue. Decisions then came at the same moments of a step before the freeze as during it.
With a dark and a limping region and every server well, the slowest pages of three runs took 8, 23 and 30 s.
So the time is not the zone's. It is probably the wait for late hosts, which was not traced.

## What is still dear

- **The aim of 100 µs is missed.** `fleet.yaml` always has a few late hosts, and for a time a dark depot. At a quarter and a load of 40 to 100, a decision took 520 µs: 175 for second readings, 180 for the first, 65 for the scheduler and 50 for rechecks.
- The first step after a region goes dark still reads its raw samples, and so does a server that takes rules over. A host that is sending its backlog is read again at each step.
- Behind a Prometheus, a dark host first lacks single series and only a step later is absent as a whole. So its share is worked out twice.
- Rules on `up`, on recorded names or with subqueries keep no shares. A join with `group_left` and an outer aggregation still go to the engine.
