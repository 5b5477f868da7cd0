# Repeated YAML keys and a template's arguments exhausted memory

**How it showed.** A reader's `rules/diff` of 50 KB took a server past 3 GiB. So did three kinds of template. And `printf "%.*f"` with a few arguments was refused.

**Found by.** An independent test of the first bounds on rule files.

**Cause.** The YAML decoder makes an error of each pair of equal keys. Results of `toUpper` and its like were not counted while they were arguments, nor were the labels of a query's results. Matching takes memory by a pattern's length times its groups. Each `*` in a format counted as a width of a million.

**Fix.** Keys are checked before decoding. Those functions and queries are counted, and such a pattern is refused. A `*` counts as the largest whole number among the arguments.

**Cost.** One template can query a fleet of 40,000 about a dozen times. `reReplaceAll` compiles its pattern twice.

**Test.** `TestAMappingIsRefusedBeforeItsKeysAreComparedInPairs`, `TestWhatATemplateMakesForArgumentsCounts`.
