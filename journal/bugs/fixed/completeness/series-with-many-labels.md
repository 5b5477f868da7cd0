# One refused series with 60,000 labels stopped a shard

**How it showed.** After one push, forty other hosts got no acknowledgement for minutes.

**Found by.** The outside review of 0.2.

**Cause.** A refused series is remembered, so that answers can name it. Describing it took time by the square of its labels, for each new catalog. Much of that work was also repeated for each of its samples.

**Fix.** Of a refused series 64 labels are kept, with a hash of the whole and a mark that it has more. A selector on any label that was cut off names it. In a log of format 4 the cut is at 1,024, which lets such a log replay. The work on a series' labels is done once for each batch. A series may have at most 256 labels.

**Test.** `TestASeriesWithTooManyLabelsIsNamedByAnyOfThem` in `internal/query`.

**Cost.** From format 5, a new series with more than 256 labels is refused, and named as `limited`.
