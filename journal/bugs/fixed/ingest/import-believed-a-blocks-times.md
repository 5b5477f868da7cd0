# An import skipped samples if a block's `meta.json` had wrong times

**How it showed.** With a `minTime` that was too late or a `maxTime` that was too early, `vouch import` left samples out and succeeded. With a huge `maxTime` it went through empty slices without end.

**Found by.** A tester of the operator's tools.

**Cause.** The job's times, the choice of blocks for a slice and the start of the head all came from that file, which has no checksum.

**Fix.** A block's times are those of the chunks in its index. The head begins at the last block's `maxTime`, as in Prometheus, unless that is beyond the first even hour after its last sample. Prometheus cuts its blocks there, also if it was stopped for a while, so up to there the head has nothing that the block lacks. A later end is believed [if the block has it from a parent](an-import-brings-back-the-end-of-a-long-block.md).

**Test.** `TestABlockIsReadWholeWhateverTimesItClaims` in `cli/importer`.

**Cost.** An import reads each block's index once before it begins.
