# Series that each lacked another label filled the memory

**How it showed.** 7 MB of pushes, of series that shared 500 labels and then each lacked one, took a server with `--memory 512MiB` to 1,137 MiB.

**Found by.** The outside review of 0.2.

**Cause.** The raw store's catalog took all labels of a producer's first series as common. Each one that proved not to be left a new shape behind for every series.

**Fix.** At most 24 labels are common, besides the producer's own, as in the roster.

**Test.** `TestSeriesThatEachLackAnotherLabelLeaveFewShapes` in `storage/rawstore/catalog`.
