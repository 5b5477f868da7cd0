# Auditing collectors' partials

> Current. Catching a collector whose partials are not those of its samples.

A forged collector saved `x = 1` and sent the partials of `x = 666`, and `sum(x)` was a certified 666. A faulty one could do the same. The canary might notice, but could not say who it was, and corrected nothing.

| option | outcome |
| --- | --- |
| Believe no partial from a host's token | Not built. It gives up what collectors are for, up to 15% of the servers' work. |
| Audit every 32nd step | Not built. A liar would tell the truth at just those. |
| **Audit a producer's first job, and then at exponential gaps with a mean of 32** | Kept. |

An audited step is computed from the samples, and that value is the one that is used. So an audit costs one step without partials, about 3% of what partials save. That figure is arithmetic, and was not measured.

The first idea was for a replica to stop believing the collector by itself. But the other replicas have copied its steps, and every server's results cache has points from them. So the finding goes through the shard's log,
as a revision of all the producer's time. That is the path of late samples, and needed no new invalidation.

Bytes are compared first. If they differ, the numbers that a query could read may differ by a part in a billion, since another processor may fuse a multiplication and an addition.
A value that such rounding takes across a threshold would still raise a false alarm. We have no machine of another kind to try that on.

A liar that was honest at its first audit is believed for 32 jobs on average, which is 8 minutes with one job a step. A single lie may never be found.
