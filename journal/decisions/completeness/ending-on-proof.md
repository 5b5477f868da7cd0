# A series ends only on proof

> Current. What a stale marker means, and when a silent series has ended.

## The problem

A failed scrape and an ending leave the same stale markers. Until 0.3 a marker was an ending unless the roster found a failure to match it with. Each order of arrival, each
kind of sender and each way of moving a target needed its own path that took an ending back: `reopen`, `explain`, `doubtMarkers`, `clearMarkers`, `markFinal`, `bequeath` and more,
some 2,400 lines. Every path that was missing was a clean zero. A dozen known issues were of that kind, and about half of the fixes bred another.

What a Prometheus 2.42 really sends rules out the easy answers:

- A scrape that fails by `sample_limit` leaves no markers at all, and one that fails on a bad line leaves them for half of its series. So failure cannot hang on markers.
- Its count, `scrape_samples_post_metric_relabeling`, was right in 1,080 of 1,080 ordinary scrapes, but is too high under `write_relabel_configs`. So the count can prove a scrape whole, and cannot be required.
- A job that is deleted sends nothing. So silence has to end a series in the end.

## What was chosen

`roster/scrapes` keeps facts and derives verdicts. The facts are each `up`'s outcomes, as runs, and each marker with its neighbours. A verdict follows the outcomes from the marker until a scrape
succeeds. Late samples add facts, and the verdict is derived again, so there is no repair path. It sees one sender. What concerns several is in two small files of `roster/lane`: a lane that finds a target failing
inherits its series, and a silent lane lapses only beside somebody who would know.

| option | why not |
| --- | --- |
| More paths for more orders | It had stopped converging. |
| A bitmap of series for each scrape, 32 to a lane | It costs every sample, and a kubelet gives each sample a time of its own, so the bitmaps would be evicted at once. The same answers follow from each series' first and last sample and its breaks, and are only needed once a series is late. |
| Ending a series as soon as its `up` has a marker, or its count is met | Its own marker is mostly in another queue, and a marker of ours would take the place of a value that was only late. So proof is looked for once the series is overdue. |
| Naming a relabelled target for five minutes | Tried in 0.3, and undone: every rollout paged. Now it is named just while `up` is 0, and counts against coverage after a minute. |

## Targets whose series are elsewhere

Behind a Pushgateway the `up` is in another shard. Gateways and servers used to match times, and tell the markers' shard a verdict. Servers with a lagging mirror could contradict each other, and a marker
that came first was clean. Now servers relay the *turns*, which are facts, and the lane derives as it does for its own `up`. A lane is bound while it is healthy, to a target that has its last two timestamps
and states more samples than it has series, and then its markers wait. A healthy bound lane costs the log nothing: turns are relayed only around its markers. The gateways' matching is deleted.

The same relay closed the hasty move of a failing Pushgateway between collectors, for which a list of producers had been planned. The next sender's failure is shown as further turns of the old sender's target.

## Inventory

A collector was to state each scrape's members and its next turn. Its seals and notes turned out to say enough, so its batches did not change, and older collectors keep their grade. Three small things were added:

- A collector that has opened a stream and not yet scraped *claims* the producer. Another's sign-off then waits for up to an interval and a half before its markers are published.
- The verdict on a sign-off says whether anybody else has the producer. Only if not is it repeated after a restore. Every epoch after a restore is above the restore's time, so the collector needs no other signal.
- A loopback name comes with a hash of the machine and the URL. Always renaming `localhost` was rejected: it breaks the dashboards of everybody who has one host, and does not separate clones that share a host name.
  With three collectors on one machine, both rounds of renaming took 30 s, in which the producer was named as a conflict.

## Wrong guesses

The test that shuffles facts from seeds found five faults in the first draft, all in how runs are kept. 30,000 seeds pass now.

- The verdict walked runs, so a failure that arrived as two runs got two minutes of grace. It must walk outcomes.
- Jittery runs were merged into one in which any time counted as a turn. A run that lacked every other scrape then vouched for the lost ones.
- Three thresholds sat exactly on a multiple of the interval, so 20 ms of jitter decided them.

The older tests found these:

- Any series of the same job was taken as a witness for one without an `up`. One target's recovery then ended another's series. A witness must have been in the series' last scrape.
- A lane that yielded to another wrote its marker at its own next turn, a time that no scrape had. It uses the other's.
- A lapse retired a lane at its last sample, which made the five minutes for which it had been named clean afterwards.
- A failure was excused wherever another lane covered it, even when the published series showed the failure's marker.

The enumerated worlds found these:

- A series that had not come back with its target was still named, but counted as ended for the other replica, which then gave it up too.
- A marker that was inferred from the first piece of a scrape took the time of the value in the next piece. It now waits for that, and a value that finds its time taken by a marker is named.

## A second pass through the worlds

All 7,168 worlds of `single` had 30 wrong ones, and the other families with one sender had 16 of 5,844. Each cause got a rule, and `tools/worlds/handover_test.go` has its worlds.

| world | what was clean and wrong | rule |
| --- | --- | --- |
| `pusher:qrr,uplag=-4` | Its last `up` was lost, so the series passed for one that its target dates, and outlived the removal. | A time in a hole of the `up`'s schedule is no sign of that. |
| `pusher:deo,uplag=4 count=1` | Nothing, but a whole scrape ended the series in only one order of arrival. | The proof is looked for before the pace is judged, after a gap of any length. |
| `pusher:orl,moves=4,uplag=4` | A target was back before its old markers or its new `up` had come. | A fresh value waits for an `up` that has missed a turn. Without "fresh", a late push held the watermark in three seeds of the simulation. |
| `collector:rrg via=1` | A Pushgateway came back failing under new labels. | A failure is relayed with the turns that the target had under its old ones. |
| `pusher:orr collector:oo,joins=1 via=1` | A Pushgateway's scrape counted twice. | A bound lane is a scraper's. |
| `collector:oo pusher:oor,joins=1 via=1` | The joining Prometheus's samples were strays, and its markers ended the collector's series: 63 of 96 such worlds were wrong. | A fresh sample of a series that is fed from elsewhere is no stray. It is still published beside the other's until its lane is bound, and named as a conflict. Presuming it a scrape was rejected: rivals stay rivals, so a real second source would be merged for good. |
| `collector:oo,lag=25 collector:ff,joins=1` | The next collector's marker hid what the first had, which was only cut off. | Such an ending is a break, named if the first has the series again. At first that break hid the first's own late marker, and a failure was clean for good. |
| `replica:ror replica:dfr` | The seconds between two replicas' removals, of which the later had failed without markers, passed for a step from one's times to the other's. | Such a step must lead to a sample. |
| `replica:ood,then=5 replica:o,every=30` | A dead replica's value stood for 1.55 of the slower one's intervals. | It stands for one of those, and half of its own. Jitter is allowed for only once the next sample is published. |
| `collector:dd collector:or,joins=1` | The next collector's removal ended the target for a silent one. | It lapses five minutes after that one fell silent, and pages nobody. |

The last has a price, which the simulated fleet showed. A collector that loses its folder sends what one that is cut off does, so the targets that go in the next five minutes are named until those are over.

The oracle gained three twins. A late sender has sent what a dead one has, whose series another's good scrape ends. A target that is relabelled may go on lacking a series. And history that just stops may be that of a removed target.
It was also wrong to demand a series that comes back from the first healthy replica's scrape on, when the other's of the same turn is the one that is shown.

## What is left

- A break's facts are kept for two hours, and a target's for 128 changes of outcome. A marker among outcomes that were dropped is named. A first `up` that comes over two hours after a series has returned no longer makes its break a failure.
- A lane hears of at most 32 other producers' targets that fail in one millisecond.
- Between a removal and the next sender's first scrape, nobody has the target, and answers given then are clean.
- Until the old labels' markers have come, answers wait for a pushed target that was relabelled. At intervals over 30 s they cannot, and [name it instead](../pairs/one-view.md#one-sender-that-relabels).
- A new Pushgateway's lanes are bound 7.5 s after its first scrape, which their markers wait for, and [not at all while none of its `up` has come](../../limits/pushgateway-failure-before-its-up.md).
