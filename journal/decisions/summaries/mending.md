# A reader mends stale steps, and waits for no repair

> Current. A read brings stale steps to its own cut, for only the hosts that it will show, and leaves the view as it is.

## The problem

A query had to see every acknowledged sample, and computed nothing. So after a late sample it waited for a round, or [ordered one](ordered-repairs.md), and then cut where that was done.
In the whole fleet's bad day, over 1,200 queries on a server slept in that wait with cores idle. Most waited for results that they then withheld.

## What a mend is

An extent says what a view gave at one position, and the change log says who has changed since. So a read can do what a repair does, on a copy: take those producers out as they were, and put them in as they are at its cut.
That works forwards and backwards, on any replica, and behind a mirror. Where a value cannot be taken out, as from a maximum or from a collector's partial, it computes the steps afresh.

| choice | why |
| --- | --- |
| It stores nothing, but for [the last mend](readers-in-a-drain.md) | Storing takes the editor's lock, which a sweep holds for long. It would also leave each view at a position of its own, and a round then pays one more pass for each |
| Each producer gets a program of that one view | A replica that copies has bound nothing, and binding one more view into a program copies all the others |
| Coverage is judged first, and the request lists the withheld groups | A producer is passed over if each of its series in the view has the labels of a withheld group, at each step that it has changed. Steps before and after all that is shown stay as they are |
| Only labels that the query `Separates` count | Under `topk(5, sum by (instance) (x))` a withheld host still takes a place, so it is mended |
| A results cache drops its points from the first step that was spared | Another viewer may ask with `min_coverage=0` |
| Over 40,000 samples a mend takes turns on several cores, and over 4 million the reader waits for the writer | A round reads a producer once for all views, and a mend once for each reader |

"The reader patches its own answer" was [the first collapse](one-writer.md), and was [rejected again](ordered-repairs.md#what-we-weighed). Readers then repaired every late host, shown or not, and nothing else did.
Now rounds still do the work that lasts, and a mend covers only what has come since the last one and is shown.
