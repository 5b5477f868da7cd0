# A collector with both copies of its producer label damaged loses its scrapes until the cluster is back (open)

**How it showed.** In a check of the promises, a bit had flipped in both of a collector's files of the label, and it started while the cluster was away. It dropped what it had scraped meanwhile, and the gap was named.

**Cause.** It must divide its scrapes by some label, and those that were divided by a wrong one are dropped. So they are at a first start, when it guesses `instance`.

**Fix.** [A part](a-damaged-label-file-cost-the-spool.md): the checksum now finds the default label, or a copy that is sound. What is left is another label than `instance` of which neither copy is sound, or a checksum that is wrong in several digits too.
More copies would only take more damage. A full fix divides a spool anew, with the times of its failures, which are kept by producer.

**Test.** `TestTheLabelOutlastsDamageToBothOfItsFiles` in `internal/collector`, whose last case is expected to fail.
