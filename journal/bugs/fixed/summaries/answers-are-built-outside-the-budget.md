# Answers from summaries were built outside the budget of memory

**How it showed.** Four loads each took a server to 1.4 times `--memory` or more. The peaks are in MiB, of one run each.

| load | what was not charged | `--memory` | before | after |
| --- | --- | --- | --- | --- |
| twelve graphs that sum native histograms | Filling a placeholder counted a histogram as a float, and was refused only once all was built. | 512 | 998 | 348 |
| twelve first loads of undeclared graphs over 20,000 pods | A writer merged the whole view for each reader, and copied it four times. | 1,024 | 1,832 | 710 |
| a few late scrapes under 600 open graphs | Any number of mends began at once, and each kept a producer's samples between its turns. | 512 | 733 | 353 |
| 1,000 viewers of one graph of 2 MB | A request took a pooled buffer before it waited in line. | 512 | ended at 776 | 145 |

**Found by.** Independent tests of the limits of memory and of held views.

**Cause.** Memory was taken before a wait, by work of which any number could wait.

**Fix.** [What is built for a client waits for its room first](../../../decisions/summaries/room-before-turns.md), and what a query holds is charged to it as it grows.

**What it cost.** Jobs have four fifths of the workroom that they had. On a small server, fewer large mends run side by side.

**What failed.** Charging a placeholder after each step left the first loads at 899 MiB: the first step sets aside the room for all the others.

**Test.** `TestHistogramsFromSummariesAreInsideAQuerysBudget`, `TestReadersOnAWritersServerShareItsBlocks`, `TestLargeAnswersWaitForRoomAndAreChargedToTheirReaders`, `TestOnlyAsManyMendsBeginAsFitTheirRoom` and `TestALargeReplyWaitsForRoomButForNoClient`.
