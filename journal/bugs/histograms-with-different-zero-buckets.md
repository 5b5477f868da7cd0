# A sum of native histograms can hold an observation twice (open)

**How it showed.** That takes different zero buckets and schemas, as in Prometheus.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. They are not brought to one schema and threshold before they are added.

**Fix.** None yet.

**Test.** None yet.
