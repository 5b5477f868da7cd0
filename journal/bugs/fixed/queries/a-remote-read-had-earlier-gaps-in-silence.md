# A Prometheus that read remotely got earlier gaps in silence

**How it showed.** One of two hosts lacked five minutes, and came back. A read that ended in the gap was refused. One that went on past it succeeded, so a graph of the sum dipped with no warning.

**Found by.** An independent test of the guide to moving over.

**Cause.** A read was judged as one window at its end. But its reader evaluates at any time in it, groups by any label, and does not read the header that named the gap.

**Fix.** A read is refused if a producer counts against coverage at any time in its range. A host that is presumed down does not, as in a query.

**Not chosen.** Refusing only where all the series together fall under `min_coverage`. A dark depot in a large fleet would then pass.

**Cost.** Long reads of a large fleet will mostly need `?min_coverage=0`.

**Test.** `TestRemoteReadIsNeverPartialInSilence` in `internal/server/api/promapi`, two lines of which had pinned the silence.
