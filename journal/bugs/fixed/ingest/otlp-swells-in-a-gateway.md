# Hostile OTLP exports took a gateway to gigabytes

**How it showed.** Eight connections of one host's token took a gateway to between 750 and 1,100 MiB, with exports of a million buckets in a point, half a million bounds, or a service name of megabytes. Some had 8 KB on the wire. A gateway has no `--memory`, and the chart asks for 512 MiB for one, with no limit.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Prometheus's translator takes a hundred bytes for a bucket, and copies a resource's name into every series, before the gateway sees any of them and can stop it. Four exports were translated at once, and the heap could grow sevenfold between collections. Buckets were counted only after they had been unmarshalled, which took 30 KB to 2.5 GiB.

**What failed.** [The shapes that took more](../queries/requests-that-swelled.md) are refused. We measured what lower bounds on a point or a name would save, by spreading the same load over points that no bound could refuse. They save nothing:

| one export | allocated |
| --- | --- |
| 3 exponential histograms of a million buckets | 313 MiB |
| 24,000 of 160 buckets, the SDKs' default | 348 MiB |
| one histogram of 490,000 bounds | 243 MiB |
| a service name of 4 MiB | 136 MiB |
| 8,192 histograms of 15 bounds, which is a usual batch of an OpenTelemetry Collector | 276 MiB |

So a bound on the whole export would refuse honest ones, and a sender drops what gets a 413.

Two other ways were tried on a real gateway with four decoders, to which eight connections sent the first of those exports. Each is one run on a busy machine. It peaked at 836 MiB as it is, and at 675 MiB if only one export of over 1 MiB was translated at a time, which would slow every gateway for little.
With `GOMEMLIMIT=400MiB` it peaked at 502 MiB. That is no default, since a gateway that rightly holds more would spend its time collecting garbage.

**Fix.** Buckets are counted on the wire. Exports in translation share 128 MiB, and beyond that one goes on while the other large ones wait. A gateway sets itself a soft limit of 400 MiB, which rises with what it holds.

A gateway with four decoders, on three cores beside its server, got each export from eight connections for 12 s. Each is one run:

| export | peak before | peak now |
| --- | --- | --- |
| 30 exponential histograms of a million buckets | 2,524 MiB | 549 MiB |
| 3 of those | 899 MiB | 506 MiB |
| 24,000 of 160 buckets | 1,013 MiB | 462 MiB |
| one histogram of 490,000 bounds | 1,675 MiB | 485 MiB |
| a service name of 4 MiB | 1,106 MiB | 485 MiB |
| 8,192 histograms of 15 bounds | 607 MiB | 451 MiB |

**Cost.** A gateway that is flooded with very large exports collects garbage more often. Of the last kind it took 47 to 57 in seven runs, against 70 to 90 in five. `GOMEMLIMIT` replaces the soft limit. Empty buckets now count towards the 4 million of a push.

**Test.** `TestAnExportWithinEveryBoundIsTranslatedInBoundedMemory`, `TestLargeExportsWaitForRoomAndHoldNoMoreThanTheyTake` and `TestBombsAreRefusedInBoundedMemory`.
