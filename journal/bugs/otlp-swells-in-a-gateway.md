# Hostile OTLP exports can take a gateway to a gigabyte (open)

**How it showed.** Eight connections of one host's token took a gateway to between 750 and 1,100 MiB, with exports of a million buckets in a point, half a million bounds, or a service name of megabytes. Some had 8 KB on the wire. A gateway has no `--memory`, and the chart asks for 512 MiB for one, with no limit.

**Cause.** Prometheus's translator takes a hundred bytes for a bucket, and copies a resource's name into every series, before the gateway sees any of them and can stop it. Four exports are translated at once, and the heap doubles between collections.

**Fix.** None. [The shapes that took more](requests-that-swelled.md) are refused. Each of these would need a bound of its own, lower than that for remote write, and the next shape would be left.

**Test.** `TestAnExportWithinEveryBoundIsTranslatedInBoundedMemory` in `internal/collector/receive`, which is expected to fail.
