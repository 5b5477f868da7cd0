# Replies to remote write 2.0 and OTLP miscounted

**How it showed.** One saved float and one refused histogram were reported as 0 samples and 1 histogram written. A dropped exemplar got a 204, which the specification of 2.0 forbids.
One refused point of a classic histogram was reported as 7 rejected points. And Prometheus's path for OTLP got a 404, at which a sender drops its data.

**Found by.** A review that read the gateway beside the specifications.

**Cause.** A verdict said how many samples were refused, and not which. And each place that refused something counted in its own unit: samples, series, points or metrics.

**Fix.** A push's verdict has a bitmap of its refused samples, which collectors of format 7 are not sent. The rejected points are those that were sent, less those of which every sample is saved. So no refusal counts anything.

| to find a sample's point | outcome |
| --- | --- |
| The shard guesses from names and `le` | Not built. A gauge may be called `x_count`, and every replica would pay for it in a flood of refusals. |
| Each push carries the number of each sample's point | Not built. Known shapes have no labels, and every healthy export would pay. |
| Decode the export again after any refusal | Built first. 80,000 empty points then left 229 MiB of garbage, where a test allows 160. |
| **Decode it again only if a translated sample was refused** | Kept. |

A 400 for an exemplar costs no sample: it comes only once all else is decided, and Prometheus's sender counts as failed just what the headers lack. Remote write 1.0 has no such headers, so it still gets a 204.

**Test.** `FuzzRemoteWrite2SaysExactlyWhatWasWritten` and `FuzzAnExportCountsEachRejectedPointOnce`.
