# Answers from summaries are built outside the budget of memory (open)

**How it showed.** Four loads each took a server to 1.4 times `--memory` or more.

| load | what is not charged |
| --- | --- |
| twelve graphs that sum native histograms | Filling a placeholder counts a histogram as a float, and is refused only once all is built. |
| twelve first loads of undeclared graphs over 20,000 pods | A writer merges and copies the whole view for each reader. |
| a few late scrapes under 600 open graphs | Any number of mends begin at once, and their memory is from no workroom. |
| 1,000 viewers of one graph of 2 MB | A request takes a pooled buffer before it waits in line, and a cached reply is free. |

**Found by.** Independent tests of the limits of memory and of held views.

**Cause.** Each structure must remember to charge for itself. [Mends now leave their line with their readers](../fixed/ingest/readers-kept-a-backlog-from-shrinking.md), but the third load has not been run since.

**Fix.** None has been tried.

**Test.** `TestHistogramsFromSummariesAreInsideAQuerysBudget` in `internal/query` is expected to fail. The other three have no test. Each is a peak of many requests at once, which no quick test shows reliably.
