# An import was acknowledged, and stayed hidden

**How it showed.** Answers were clean and empty where an import had filled a deleted time of a host with one sender, or had brought a metric that remote write had left out. On a moved day it added nothing to scrapes that were there.

**Found by.** Independent tests of imports and of the bucket.

**Cause.** An import was merged as a live rival is. It got whole turns, by what the lanes and the terms still remembered, and by what was on the disk. They know nothing of a deletion from before the second sender, or of a series that the owner never had.

**Fix.** An import still takes the turns that nobody has. Every sample that stays hidden after that is held against the published series, and shown if that has no such scrape: see `publish.Comparison`. It is not shown if a live sender has the series under other labels. For a moved day, the server that takes the batch makes the same comparison with the bucket, and notes the result on the batch. A repeated import is decided again, which heals what format 8 has hidden. All is behind the gate `ImportedHistory`.

**What failed.** Judging a series alone showed it beside its relabelled self in 43 of 1,200 small worlds. So `aliases.go` looks for other labels, and whatever lingers or is cut short is named. Holding a live sample against an import by a guessed interval hid good scrapes. Deciding only what the turns had passed over missed late pieces, which had never been checked for resets.

**Cost.** Imported samples that meet another sender's take two more reads for each series and batch. Those that fill a hole are stored twice. A live sample that only carries its series on costs nothing more.

**Test.** `TestWhateverAnImportHasAcknowledgedIsShownOnce` in `internal/cli/importer` mixes pushes of one sender and of pairs, imports, deletions, drops, backlogs, moves and restarts. `-mixes` plays more seeds. `TestASeriesThatALiveSenderHasEndedIsNamedWhileAnImportMayHaveIt` now demands the series, where it was content with a name.
