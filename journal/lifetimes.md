# When a series was there

A producer is complete in a group only while it has a series there. The roster kept a series' first and last time, and its pauses for a day, 32 at most.
After that the series [seemed to have been there all along](bugs/a-series-that-comes-back-makes-an-outage-good.md), and an outage of the group's other hosts was no longer withheld.

| option | verdict |
| --- | --- |
| keep every pause in the roster | No bound for a series that comes in bursts. |
| keep lifetimes in the raw store's cold index | The plan, and not built. A series that has come back is live, so the live catalog would need them too, kept right under late samples and deletions, and equal on replicas that cut their indexes at different times. And nothing would tell a reader when to look. |
| forget the life before a pause together with the pause | **Chosen.** |

The roster now errs on the safe side: such a series begins at the end of its newest forgotten pause, and its producer counts as having forgotten something.
So the old step is withheld at first, and that is just when coverage [looks forgotten series up](bugs/a-forgotten-partner-withholds-nothing.md). A step that is shown anyway costs nothing.
The lookup had the same fault, since it kept only a series' first and last sample. It now returns each life, which ends at a stale marker that nothing follows for two minutes.
A join likewise merged all the times of a partner. It now keeps them apart, for up to 64 partners and lives of one key.

The cost is a map entry for each series with a forgotten pause. A reader that looks nothing up, such as an alerting rule, may withhold an old step that it could have shown.

## What this does not close

[Lookups have a bound](bugs/too-much-is-forgotten-to-look-up.md), of 16 million units. A sample is one, and a series that is kept is 128 and its labels.
Stored lifetimes would save the samples, which would help a long window over few series. But the labels alone stop a lookup at some tens of thousands of series,
and a join over a large fleet's pods has more. So that bug needs coverage that can ask for the partners of the missing series alone. This is arithmetic, and nothing was measured.
