# One dashboard of native histograms could kill every server

**How it showed.** Eight panels over 2,400 native histograms took a server with `--memory 1GiB` past 6 GiB. A declared plan is saved, so it did that after each restart.

**Found by.** An independent test of overload.

**Cause.** A job was sized in cells, each taken for 150 bytes, whatever `--memory` was. A cell of a histogram or a sketch takes kilobytes. Each core has its own cells, and all shards ran their jobs at once.

**Fix.** Sheets weigh their cells, and the histograms that they read for several steps. A view remembers what a step weighed. Each core of a job reserves that from a share of `--memory` before it begins.
A patch that outgrows its reservation, and gets no more, comes again in shorter parts. The share is in four parts, so that new steps never wait for a backfill.
A first try took a read that did not fit for a failed evaluation. Memory held, but only because those steps had no summaries. Comparing the values showed that.

**Test.** `TestHeavyCellsAreMadeInJobsThatFitTheirRoom` in `internal/storage/shard`.

**Cost.** A small server backfills in shorter jobs, and fewer at once. The first job of a heavy view is partly wasted. Neither was timed. What one producer reads for a single step, or for a long window, is still bounded in samples and not in bytes.
