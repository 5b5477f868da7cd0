# Publishing one series out of several senders

> Replaced in part by [turns](turns.md). One series out of several senders, with no faked reset, and each sender readable alone.

Two senders of one target must count once, lose nothing, and never make a counter fall that nobody saw fall.
Each sender now keeps all its samples, and `roster/publish` splices the series that queries read when samples are written.
It was held to two enumerations of small worlds, and each rule was taken out by itself to see what it prevents.

This replaces [following one replica](replicas.md), which threw the other's samples away. `publish/doc.go` has the rules, and [lanes.md](lanes.md) what a lane is.

## Where a sample is stored

The leader writes straight into the published series, and any other lane into a hidden one with `__sender__`. A *schedule* says whose each
published stretch is, so a selector on `__sender__` joins the two when it reads. A producer with one sender has neither.

| alternative | why not |
| --- | --- |
| Splice when reading | Summaries, rules and cuts would each have to splice alike, and every query would pay. |
| Write every lane but the first twice | After a failover the survivor would write twice for good. |
| Say whose a stretch is in a series of its own | Deletion, retention and repair would have to keep the two in step. |
| Hold waiting values in memory | They are acknowledged, so they must be stored anyway. Only their times are held. |

No decision reads a sample from before `WholeFrom`, since one replica may have dropped it and another not.

## Where two lanes may meet in a counter

`seam_test.go` enumerates failovers, holes and flaps, with clocks up to 60 s apart, slow scrapes and real resets, for floats and native histograms. Of 8,292 worlds:

| rule | faked resets | worlds with a named gap |
| --- | --- | --- |
| none | 3,800 | 0 |
| the value must not fall, unless the new lane saw it fall | 784 | 3,297 |
| and the old lane saw no fall within one doubt | 385 | 5,045 |
| within two | 0 | 6,523 |
| **within three** | 0 | 6,649 |

The *doubt* is by how much two readings can be dated in the wrong order. Three were chosen since the argument in `seam.go` needs two and an interval.
All 257,040 worlds then passed. They are hostile on purpose: a calm failover names nothing.

A series of no declared type is a counter if it has risen, and has not fallen twice. Taking constant ones for counters too named healthy pairs.
One collector's successor is exempt for such series, since a young gauge lost samples at every new folder.

## One sender's view

`pair_test.go` enumerates pairs that fail, relabel and lose requests. Of 36,121 worlds, 8,809 were wrong without the rule that a metric shows one sender's
view, 1,121 without the markers that end the other view, and none with both.
That was the first version. In a larger sample of the present one (`-one-in 7`), 16 of 159,964 failed. So the roster now [checks the outcome](one-view.md), and names such a time.

These were found only outside that enumeration:

- Holes were first named value by value, which left clean slivers in 193 of 3,072 worlds of `tools/worlds`. A hole is now named whole, and one at the end stays open.
- Where both replicas stalled within a scrape, each seemed to lack the other's view, and the judge found 1,816 of 15,992 series short of a sample.
  A series that all rivals have is now always published, and a late piece is no other view. The price is a moment's double count if two replicas swap their labels at once.
  Such a piece also read every other series of its metric, which was a third of a saturated server's time. Skipping those that its lane carries on took deciding from 1.07 s to 0.05 s, in one run of a stall with 200 series.
- An import lost a scrape that came close to one that the same Prometheus had pushed. A rival's sample whose very time the lane has too now stands for no other.

## Senders that are no rivals

Pushers that do not scrape have all their samples published. If two write one series by turns, it is named as a `conflict`. Two Prometheus servers without a replica label
share one lane, and only the times of `up` show them. While those keep no single schedule, each fall of a counter is a `conflict` too. [Once there is proof of two](../completeness/sources.md), so is the whole target.

## Not done

A splice goes only once the other senders have been gone for as long as a sample may be late, a day by default. A piece that comes after its rival's reads the stored samples around it, and two lanes whose series differ are compared series by series.
