# A healthy cAdvisor behind an OpenTelemetry Collector was withheld

**How it showed.** Five of ten nodes were named, and 6 of 13 points withheld.

**Found by.** An independent tester, on real processes.

**Cause.** Dated series were counted against their scrapes only for remote write, and a repeated sample passed for one that its export had left out.

**Fix.** An OTLP resource that has an `up` is counted likewise. With that alone, 18 of 30 seeds were still named, because the gateway's `target_info` passed for a series that had missed scrapes. It now takes no part.

**Test.** `TestACAdvisorBehindACollectorIsNamedOnlyForALostExport`.
