# Views that make long labels took gigabytes together

**How it showed.** In `tools/hostile`, a server with 10,000 series held 800 MB of summaries, 400 MB in evaluations of them and 300 MB in replies to its peers. Nearly all of it was labels that `label_replace` and `label_join` had made.

**Found by.** The project's own tests or fault scenarios.

**Cause.** One evaluation had 512 MiB however few series it read, and every shard runs several at once. Its labels were then copied into each block of steps, up to the view's budget in each shard.

**Fix.** An evaluation has 64 MiB, and 1 MiB for each of its series. A view is given up if it makes labels over four times those of its largest series, and 2 KiB more.

**Test.** `TestAViewMayTakeOnlyWhatItsSeriesExplain` in `promql/partial`.

**Cost.** Such a query is answered from raw samples.
