# A backlog costs a panel only what it shows

> Current. A panel neither reads nor caches its last steps if all is withheld there, keeps its points through the backlog of a withheld group, and shares what is left to mend.

## The problem

When the dark region returned, [the whole fleet](../../runs/where-the-bad-days-time-goes.md) failed 80% of its dashboards. In 60 s of that drain the servers took 2,373 core-seconds, and refused over half of the queries.

| the readers' part | core-seconds |
| --- | --- |
| mends, of 20,000 to 50,000 hosts a second | 287 |
| reading the rosters | 199 |
| coverage | 178 |
| searching the change log | 87 |

With the region dark, a viewer found its points in the results cache. In the drain each piece ended those points from the outage on. So every viewer asked all 16 shards for the whole outage, each shard searched its log and
[passed over](mending.md) each host, and the answer then withheld it all. Each piece also gave its host a new absentee, which about 80 counts of coverage took out and put in.

## What was built

| change | why it is right |
| --- | --- |
| **Hidden steps.** The last steps at which every result is withheld are not read, and so not cached | Each result takes the withheld labels from a series of some selectors, and all values that the catalogs have there are withheld. That also holds under `topk` and across a join, where no group could be spared |
| **Outdated groups.** A results cache keeps points that a backlog has changed, and notes the group | The query separates the label, all of the host's series have that value, and the group is withheld from there on. Once it is not, the points go |
| **One absentee a round.** A host that [catches up](catching-up.md) keeps its address | It lacks the same until the next round. A certificate looks its newest sample up, as for a live host |
| **A catalog of an earlier position has its base** | Only the absences differ. It had been a new catalog to every cache, and finding its members took 29 core-seconds |
| **The last mend** is where the next begins | The rules of one view share a cut, and take several readings at it |
| **A rule cuts where its step was first computed,** while many hosts return | The position of the newest steps had moved on with other views' within moments, so nearly every rule mended every draining host |
| **A mend of under a millisecond takes no turn,** and a held panel's does not wait behind builds | Standing in line took a second request and a second search |

A mend also ends when its reader has left. Views that are kept up only while they are read get a read of no steps every 20 s, so that they are ready when the hosts are.
A first load, and a refusal that could quote its values, read as before unless many hosts are returning.

## What each gains

`BenchmarkADrain` has 40,000 hosts on 16 shards, of which 7,100 drain. These are the mean milliseconds of a refresh in the drain, in three runs each. The five builds ran side by side on a busy machine, and single pauses move the means.

| | a service by code | by region | its top hosts | the fleet's top services |
| --- | --- | --- | --- | --- |
| without the first three changes | 4.0, 4.3, 6.7 | 5.1, 6.6, 4.4 | 12, 13, 14 | 168, 179, 172 |
| all but hidden steps | 3.9, 2.6, 3.1 | 1.1, 1.1, 1.1 | 13, 12, 15 | 149, 145, 170 |
| all but outdated groups | 2.8, 2.0, 2.5 | 3.6, 3.0, 2.6 | 13, 11, 12 | 45, 41, 43 |
| all but one absentee a round | 3.2, 1.7, 4.1 | 1.5, 1.4, 2.3 | 13, 14, 18 | 59, 60, 76 |
| **all** | 0.9, 2.4, 0.9 | 1.8, 1.9, 1.5 | 18, 13, 15 | 56, 52, 54 |
| all, with the region only dark | 0.4, 0.2, 0.2 | 0.1, 0.1, 0.1 | 2.2, 1.0, 2.3 | 17, 10, 17 |

So a refresh in a drain costs a third to a fifth of what it did, and **still 3 to 15 times what it does in the dark.** One absentee a round shows little here, where a host has three queues and not sixteen. The top hosts gain nothing.

The other changes were seen only on real processes: `bad-day.yaml` at 0.06 with no death, the region dark for 75 s, and each push of its backlog delayed by 0.6 s.
Four servers shared five cores with the judge. **Each row is one run,** the later ones also have [the roster that learns no delay from a backlog](catching-up.md), and the machine grew busier. None gave a wrong answer, and none ran long enough to count as recovered.

| build | dashboards that failed | open ones, p99 in the worst minute | mends a second, for panels and for rules | queries' core-seconds in 20 s, dark and draining |
| --- | --- | --- | --- | --- |
| before | 393 | fails | 3,200 and 1,400 | 3.8 and 15.2, with many refused |
| hidden steps and one absentee | 0 | 276 ms | 1,200 and 2,600 | 4.1 and 8.5 |
| and the last mend, and the rules' cut | 0 | 631 ms, beside other tests | 1,000 and 800 | |
| all, with the machine's load at 135 | 0 | 3.1 s, and 218 ms in calm | 900 and 1,100 | 4.6 and 8.9 |

The last mend and the rules' cut were not run apart, and the tiny mends not alone. Tests show that the first two each take a case to no mends.

At full size the bad day still failed in two runs that had some and then nearly all of this, on machines that lost up to half of their cores to their hosts. In the second, the servers answered 7,300 to 8,000 queries a second for 30 s of the drain,
where they had fallen to 2,900 within 20. But pushes were stuck in a gateway meanwhile. Once the whole fleet was late, mends rose to between 60,000 and 100,000 a second, and half of the queries were refused.

**A third run, on quiet machines and with gateways of 8 cores, did not collapse.** It also had the work on acks, rounds and the opening. The servers answered 7,100 to 8,000 queries a second throughout the drain, and refused 270 to 490 a second for 50 s.
Queries took 7.1 cores, against 4.4 in the rush and 10.2 before, and peers' reads 3.1, against 1.3 and 4.7. So the aim, that a drain costs a reader no more than the rush, **is not met.** Mends still ran at 26,000 to 60,000 a second.

## What was wrong on the way

- **That coverage's own groups could prove a step hidden.** A series that has ended is in none of them, and gives results for as long as its window lasts. Hence the pass over the catalogs, which is kept from one query to the next.
- **Hiding whenever a backlog touched the query.** Refusals then lost the values that they quote, also for one late host.
- **That a cut which names hosts as catching up expires up to 26 s early.** The roster keeps its positions for a minute longer than a cut lasts. A test now asks at such a cut for all of its 15 minutes.

## What stands in the way

- **A host that is late but was never away is not catching up.** Its absentee changes with each piece, and what it feeds is shown. In the second run at full size, 30 s of such a fleet took 93 core-seconds of mends, 79 of coverage and 73 of reading rosters.
- **`topk(5, sum by (instance) (...))` and `sum(up)` mend each draining host for each viewer.** A withheld host takes a place in the first, and the second withholds nothing. They are half of the mends that are left, at about 90 µs each.
  The change log is by producer, so the last mend helps little: some queue of a host has sent since. A log by series would spare `up` 15 mends of 16.
- **A rule with a late host cuts after its step was computed,** and mends all that drain in that host's shard.
- **Shards end their rounds apart.** A service is shown once half of its dark hosts are served, and its panels mend the other half, once for each step.
- The line of held views' mends still has no bound. Declining them would turn them into builds, which do more.
