# A Prometheus that read an ended native histogram remotely missed its stale marker

**How it showed.** A histogram that had ended stayed in the sums of a Prometheus for five minutes, if that read it by remote read. Vouch's own answers were right.

**Found by.** A tester of the clients and connectors.

**Cause.** A collector writes every stale marker as a float, so the reply had both kinds of sample in one series. After a seek in such a series, the reader skips the first sample of the other kind. Prometheus itself stores such a marker as a histogram.

**Fix.** If a series has histograms, and its only floats are stale markers, the reply has those as histograms too. A series that really has both kinds is given as it is.

**Test.** `TestRemoteReadGivesAHistogramsStaleMarkerAsAHistogram`.
