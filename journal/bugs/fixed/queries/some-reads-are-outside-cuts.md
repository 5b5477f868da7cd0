# Remote read is outside cuts

**How it showed.** By reading. An answer from an archive has no cut. `vouch_server_up` is not fixed by one, and a graph of `vouch_producer_up` at a cut loses its start as the roster's 15 minutes move on. Remote read has no certificate.

**Found by.** The outside review of 0.2.

**Cause.** A cut has a position for each shard. Archives and the servers' heartbeats are in the alerts' log, of which no earlier state is kept, and an import can rewrite an archive's steps.

**Fix.** Since [tiles](../../../decisions/recording-rules/tiles.md), a cut has a position in the alerts' log, and servers keep 15 minutes of the recording rules and their files. That fixes an answer from an archive. [The heartbeats are kept too](../alerts/a-cut-did-not-fix-alerts.md).
Remote read [has a certificate](remote-read-was-partial-in-silence.md), and a `query.Snapshot` now fixes one cut, at which every selector is both certified and read. It is taken after the wait for timely samples, so a read still has all that was acknowledged, also past the watermark.
The header's cut does not stop at one selector's watermark, or a repeat would lack the recorded steps of another. A deletion or an expiry in mid-read is now a 503, where it gave a mixture.
A Prometheus that reads remotely still ignores the header.

**Test.** `TestAnAnswerFromAnArchiveHasACut` in `internal/ruler`. `TestACutFixesARemoteRead` in `promapi` repeats random reads among late and early samples.
