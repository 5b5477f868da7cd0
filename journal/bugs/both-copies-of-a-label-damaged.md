# A collector that has lost both copies of its producer label loses its scrapes until the cluster is back (open)

**How it showed.** In a check of the promises, a bit had flipped in both of a collector's files of the label, and it started while the cluster was away. It dropped what it had scraped meanwhile, and the gap was named.

**Found by.** An independent check of the promises.

**Cause.** It must divide its scrapes by some label, and those that were divided by a wrong one are dropped. So they are at a first start, when it guesses `instance`.

**Fix.** That case is fixed. The checksum finds [the default label, or a copy that is sound](a-damaged-label-file-cost-the-spool.md), and now also mends a wrong byte in either copy. If nothing fits and the unchecked copy is not even text, the collector guesses as at a first start.
What is left is another label than `instance` whose files are both missing, or damaged in more than a byte each. More copies would only take more damage.
A full fix divides a spool anew. A host's exporters are then several producers that become one, and the times of their failures and their seals are kept by producer. A mistake in merging those would turn a named gap into a clean one, so that was not built.

**Test.** `TestTheLabelOutlastsDamageToBothOfItsFiles` in `internal/collector` shows the fix. The last case of `TestTheLabelOutlastsBothOfItsFilesBeingZeroed` is expected to fail.
