# Hostile OTLP exports can take a gateway to a gigabyte (open)

**How it showed.** Eight connections of one host's token took a gateway to between 750 and 1,100 MiB, with exports of a million buckets in a point, half a million bounds, or a service name of megabytes. Some had 8 KB on the wire. A gateway has no `--memory`, and the chart asks for 512 MiB for one, with no limit.

**Cause.** Prometheus's translator takes a hundred bytes for a bucket, and copies a resource's name into every series, before the gateway sees any of them and can stop it. Four exports are translated at once, and the heap doubles between collections.

**Fix.** None. [The shapes that took more](requests-that-swelled.md) are refused. We measured what lower bounds on a point or a name would save, by spreading the same load over points that no bound could refuse. They save nothing:

| one export | allocated |
| --- | --- |
| 3 exponential histograms of a million buckets | 313 MiB |
| 24,000 of 160 buckets, the SDKs' default | 348 MiB |
| one histogram of 490,000 bounds | 243 MiB |
| a service name of 4 MiB | 136 MiB |
| 8,192 histograms of 15 bounds, which is a usual batch of an OpenTelemetry Collector | 276 MiB |

So a bound on the whole export would refuse honest ones, and a sender drops what gets a 413. It takes a translator that makes less garbage, or fewer exports at once, which would slow every gateway.

**Test.** `TestAnExportWithinEveryBoundIsTranslatedInBoundedMemory` in `internal/collector/receive`, which is expected to fail.
