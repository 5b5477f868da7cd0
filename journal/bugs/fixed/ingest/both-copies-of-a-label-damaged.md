# A collector that had guessed its producer label wrongly lost its scrapes

**How it showed.** In a check of the promises, a bit had flipped in both of a collector's files of the label, and it started while the cluster was away. It dropped what it had scraped meanwhile, and the gap was named. So did every first start without the cluster, unless the label was `instance`.

**Found by.** An independent check of the promises.

**Cause.** It must divide its scrapes by some label, and dropped those that were divided by a wrong one.

**Fix.** It divides its spool anew once it learns the label. A host's exporters are then several producers that become one, and a mistake in merging them would turn a named gap into a clean one. So each part keeps its batch's failures, none claims to have whole scrapes, and what any queue had lost is named for all.
A spool of undivided scrapes was the other option. It would need a second format, and a rewrite even where the guess is right.
Before that, the checksum was made to find [the default label, or a copy that is sound](a-damaged-label-file-cost-the-spool.md), and to mend a wrong byte.

**Test.** `TestAWrongGuessAtTheProducerLabelNeverReachesTheCluster`, `TestAMendedSpoolHasEverySampleAtItsTimeAndWithItsProducer` and `TestTheLabelOutlastsDamageToBothOfItsFiles`.
On real processes, a host with two exporters kept a minute of scrapes across a restart. A failure among them was named, and a series that had ended was clean.

**Cost.** The spool is written once more, and scraping pauses meanwhile.
