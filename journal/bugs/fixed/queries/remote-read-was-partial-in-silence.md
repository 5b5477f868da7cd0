# Remote read was partial in silence

**How it showed.** A read over a host's gap was a 200 with the other hosts' samples.

**Found by.** The outside review of 0.2.

**Cause.** The reply has room only for series, and nobody asked the rosters.

**Fix.** `Engine.Certify` looks at the rosters first. A read at whose end some producers are missing is refused with their names, unless its URL has `min_coverage=0`. Each reply has a certificate in a header.

**Test.** `TestRemoteReadIsNeverPartialInSilence` in `promapi`.

**Not chosen.** Stopping at the watermark would hide acknowledged samples. Refusing whenever the certificate names somebody was built first, and refused last week's samples for a host that died today.
Refusing any read with a gap in it came next. One failed scrape then barred that time for good, and an independent run of the recorder had all of 1,007 reads refused. So a read now follows a query's rule: a past gap is named, and withholds nothing.

**Cost.** A reader of a large fleet needs `min_coverage=0`. A Prometheus does not learn where the watermark is, or of past gaps.
