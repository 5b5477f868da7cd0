# A long graph of new series took a server far past its memory

**How it showed.** A week's graph of 20,000 new series took a server of 512 MiB to 880 MiB.

**Found by.** An independent test of summaries.

**Cause.** The results cache kept four bytes for each step before a series' last point, and a request is charged only for points.

**Fix.** A track notes its gaps, so its memory follows its points.

**Test.** `TestStepsWithoutAPointTakeNoMemory` and `TestATrackWithGapsSlidesLikeAList` in `internal/query/results`.

**Cost.** 48 bytes for each cached series, and 8 for each gap.
