# An old outage became a clean dip, since its gap was forgotten before its samples

**How it showed.** History in which three of four hosts lacked ten minutes was imported. A day after that time had passed out of the retention, a sum over it was a quarter of the truth, with nobody named and no warning.

**Found by.** A tester of the operator's tools.

**Cause.** The roster forgets a gap a day after the retention, and trusted that answers about that time warn by then. But they warn only once a whole file of samples is old. An import shares its files with live samples, and a shard that gets no new samples never has an old file.

**Fix.** An hour before the roster forgets a gap, the raw store's horizon moves past it. So every answer that reads that time warns of the retention, also after a restart or once the retention is longer.

**Test.** `TestAGapThatIsForgottenLiesBeyondTheHorizon` in `internal/query`.

**Cost.** Samples that outlast the retention by a day can have a warning though they are whole. Gaps that 0.2 has already forgotten stay unmarked until their files are old.
