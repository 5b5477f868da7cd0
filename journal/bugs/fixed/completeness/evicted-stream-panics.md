# Four valid pushes made every replica panic, again at each start

**How it showed.** An OTLP export left a series out, more than 64 other resources of that producer exported, and the series then came by remote write. All replicas panicked while applying the record, and again whenever they replayed it.

**Found by.** The outside review of 0.2.

**Cause.** A series whose stream has been evicted has stream number 0, and so has a push with no stream. `resume` took the two for the same stream, and wrote to a stream that was nil.

**Fix.** It checks that the push has a stream. That needs no new format, so a log that has such a record now replays.

**Test.** `TestASeriesThatAnExportLeftOutMayComeBackAfterItsStreamWasEvicted` in `internal/query`.
