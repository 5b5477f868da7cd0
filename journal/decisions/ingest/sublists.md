# Lists of series that are nearly known

> Current. Sending no labels for a piece that a request has cut.

**The problem.** A batch names its series by a digest once its shard has the list. But a Prometheus ends a request wherever it is full, which cuts two of its 143 pieces into new lists.
Their labels were checked, compressed, logged, inflated, parsed and looked up. In a profile of the whole fleet that was 12% of applying and a tenth of the gateway. The lists stayed, too: three of every four that a shard kept would never come again.
A target with 60,000 series is cut elsewhere at every scrape, so none of its lists ever recurred. On `platform.yaml`, half of `Admit` was reading labels.

| option | |
| --- | --- |
| Carry a cut piece's fingerprint on into the queue's next request | It proves the second half only, and that request may go to another gateway. |
| A table from every series' hash to its list and place | About 220 MB for the fleet, to serve 1,500 look-ups a second. |
| Numbers for series, given out by the shard | Gateways would have to follow each renumbering. A digest stands for its content, so a stale one is only unknown. |
| Two batches, of the known series and the new | A target that churns would soon have more lists than a shard keeps. |
| **The gateway keeps each list's hashes, behind a Bloom filter. A new list goes as stretches of those, with labels only for the rest** | About 15 bytes a series in the gateway. |

A list with a new series is kept by the shard and stands in for its sources, which the gateway then drops. A mere cut is kept by nobody.
OTLP does without, since a shard tells its scopes apart by the rest of the batch. So do senders of fewer than 400 samples a push.

`resolve` fell from 5.4% of applying in the old profile of the whole fleet to 2% at a quarter. In the gateway's benchmark 16 queues went from 273 to 258 ns a sample, with [other changes](submitting.md), which is within its noise.
Wholly new pieces went from 2,729 to 3,139, since each series was looked for. The search now gives up after three.

A new list's known series also take [the short way](applying.md) now, unless the producer has several senders. The first version allowed that too, and crashed on a series without a column.
