# The limit on size dropped newer samples before imported history

**How it showed.** A raw store at its `--retention-bytes` had hours 100 to 106, and took in hours 0 to 4. It kept those, and dropped the hours up to 103. Answers would have warned of all time before that.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Files were dropped in the order in which they had been written.

**Fix.** They go in the order of their newest samples. That [does not help while live samples come too](an-import-pushes-newer-samples-out.md).

**Test.** `TestTheLimitOnSizeDropsImportedHistoryBeforeNewerSamples` in `internal/storage/rawstore`.

**Cost.** The list of files is sorted each time that the retention is checked. No format changes.
