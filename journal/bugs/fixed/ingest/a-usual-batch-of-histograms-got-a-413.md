# An OpenTelemetry Collector's default batch of histograms got a 413

**How it showed.** An export of 8,000 points and 4 MB was refused, though it was within the stated limits.

**Found by.** An independent test of connectors.

**Cause.** The written-out labels of all buckets were held to the limit on the body, which no document said. They lay in one growing buffer, whose old copies stayed in use.

**Fix.** They are kept in pieces, so that 64 MiB fit in a decoder's memory. The documents state every limit, and the example's batch fits. Exports of over about 11,000 such points are still refused; taking those would need buckets that share their point's labels.

**Test.** `TestTheLabelsOfAnExportsBucketsMayOutgrowItsBody`.

**Cost.** None was measured.
