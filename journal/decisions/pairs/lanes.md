# A lane for each sender

> Current. Why each sender has a state of its own, how those add up, and what a piece of a scrape costs.

## The problem

The roster kept one state for each series, whoever had sent it. A pair of Prometheus servers, two collectors during a move and an import all wrote into the same
interval, the same newest sample and the same stale marker. That had three results.

- **Acknowledged samples were lost.** A standby's sample was held, and then dropped. So was one that would have faked a counter's reset.
- **One sender spoke for all.** Its marker ended a series that the other still had, in a clean answer.
- **Patches bred bugs.** Each pairing of senders had rules of its own: seven bits of "last words" on a series, and a function of complexity 87. The known issues went from 29 to 87 in one round of fixes.

An enumeration of two replicas and two free turns found a clean wrong answer in 2,196 of 12,960 worlds.

## The options

| option | why not, or why |
| --- | --- |
| Go on patching | Half of the fixes had bred a bug. |
| Drop the standby and fail over after 30 s, as Mimir does | It loses acknowledged samples, and leaves a hole. |
| Keep every sender's series, and splice when reading, as Thanos does | Every reader, every summary and every collector's partial would have to splice alike. |
| Rewrite cadence too, as frames shared by the series of one scrape | It would save memory. But the cadence rules hold hundreds of cases, and two shorter rules had already misjudged some. |
| **A copy of the old state for each sender, and a splice when writing** | The cadence code stays, less all that knew of other senders. Readers see the series that they always saw. |

So `roster/lane` is the old producer with one sender. It does not import the roster. [The splice](publishing.md) chooses what is published, and `verdict.go` adds the lanes up.

## The verdict, in three attempts

1. **Each lane's absences, less what another lane covers.** It is simple, and only cover can take an absence away. But cover says that a lane *has* a sample, and not that it was *published*.
   Of 1,458 worlds in which a pair only misses or removes a target, 20 were clean and wrong: the hole in the published series was wider than the time that both lanes lacked.
2. **Widen what is left by half an interval at either end,** if the schedule shows that the other's sample was not published. That mended those 20, and left 19 of 3,000 once a replica could be 25 s late. It was a patch of the old kind, and was taken out.
3. **Ask the schedule whose the published series is at each time, and whether that lane covers the time** (`unshown.go`). That needs to know no reason why a sample was kept out.
   The splice came to name its own holes too. With both, 26 fewer of 6,000 sampled worlds were wrong than with the splice's alone, so both stay: one knows why, and the other is the backstop.

Two things about it were found by a random log of thirteen untidy senders.

- Subtracting spans one at a time took 23 of that test's 38 s. Cover is now worked out once for each lane and series, in one pass.
- A replica that restarted worked out a slightly different verdict, because that depends on intervals, which drift without any event. Mirrors take deltas from any replica, so they must agree to the byte. The verdict is now in the checkpoint.

## The seal

It is the least of the live lanes' seals, and below any sample that waits to be published. So a failover between punctual senders revises nothing. The price is that a pair's watermark is up to half an interval older, and that a standby's death holds it for 10 s.
A standby that is over 10 s later than the other, and is needed for nothing, is not waited for.

## What pure lanes got wrong

The design said that nothing of one sender changes another's lane. Three cases need an exception, and the simulation found each.

- **A stray push.** One backfilled sample beside a collector made a lane that was then overdue, held the watermark, and kept a dead host live. About a third of the simulation's seeds failed.
  Not waiting for young lanes mended only the watermark. Now such a sample promises nothing, and fills the owner's holes (`lane/stray.go`). Three guesses at when strays become a sender were wrong: three in one batch are a replay, two long pauses are often alike, and a Prometheus's first scrape is no stray though it has no `up` of record yet.
- **An import.** History stops without a marker, so its lane was overdue for five minutes, and named a target that was removed meanwhile. It now ends where the series is live. A pusher's first gap is judged by the interval of the history that leads up to it.
- **A dead collector's turn.** Its successor's first scrape waited for it without holding the seal, which was a clean answer that lacked an acknowledged sample.

## Order of arrival

A gap is judged by the gaps before it, so a hole among the first samples to arrive stayed clean. Six earlier fixes had tried to remember enough. But the samples are in the raw store.
After a late sample, a series that is up to 128 intervals and 90 minutes old is replayed from there, in order, in a scratch lane.
The first version believed whatever pace that gave, and the recorder of the fault suite showed two extra samples, 1 and 9 ms after a first, making a gap for good. Now only the pace that most gaps have is believed.
In about 1,500 shuffled histories with no steady start, that took the clean holes from 68 to 4, and the healthy ones that are named from 9 to 10.

## Pieces

A Prometheus with 50 queues sends one scrape in 50 pieces. Each cost a review of all the producer's series, and missed a cache that held four series lists.

- The cache is bounded by the series in its lists, and no longer by their number.
- The seal cannot move until every series that holds it has had a sample. So an uneventful piece is followed by a review only once that many samples have come, and a quarter as many as the lane has series.
  A piece that brings a new series or a marker was still reviewed at once; see [pieces.md](../ingest/pieces.md).

Counted buckets of equal seals would have avoided even that review. They were not built, since they need every change of a series' state to keep them right, and this needs two counters.

That benchmark had only punctual senders. Two real Prometheus servers then never caught up after a stall: while a series is overdue every piece changes its lane's absences, and each change cost a whole verdict, over 40 µs a sample.
Now a backlog's pieces are published at once, but added up once a scrape or every 2 s. The seal does not rise meanwhile, so the old verdict names more than enough.

The next such run showed that retries sustain an overload: a pair's repeated push was looked up one series at a time. Reading them together halved the cost of a whole scrape's retry, which is still several times that of the push.
The benchmark for that then spent most of its time warming up, since each piece with a new series costs a verdict. A quick test for the series that one lane has published all along took that from 2.5 s of CPU to 0.3 s for 9,000 series.
It never differed from the full test in 4,200 worlds. A host's first scrapes still cost its series times its pieces.

## What it costs

`go test ./internal/storage/shard -run '^$' -bench Admit`, in nanoseconds a sample. These are the ranges of three short alternating runs on a heavily loaded machine, so only the large differences mean much.

| scrape | one sender at 58391f9b | now | a pair at 58391f9b | now |
| --- | --- | --- | --- | --- |
| 225 series, whole | 410-510 | 250-340 | 810-1,660 | 440-580 |
| 225 series in 50 pieces | 5,600-13,400 | 610-830 | 7,100-8,300 | 830-1,350 |
| 4,500 series in 50 pieces | 6,000-6,500 | 320-400 | 4,100-6,100 | 370-630 |
| a backlog in 50 pieces | 4,400-5,800 | 1,040-1,160 | 3,300-4,100 | 2,850-3,050 |

Memory went the other way. The heap for a series grew from 408 to 455 bytes with one sender, and from 626 to 1,018 with a pair. Its share of a checkpoint grew from 18 to 21 bytes, and from 20 to 122 with a pair.
The second sender's samples take disk too.

## What is left

The write side is in packages now, but two types are still too large. `Roster` has about 200 methods, since the read side stayed in it, and `Lane` about 140. Cadence and the read-only view are the next two packages to take out.
