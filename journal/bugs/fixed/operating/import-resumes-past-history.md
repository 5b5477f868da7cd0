# A resumed import left out history, and succeeded

**How it showed.** An import said that it was leaving out what was beyond `--retention`. It was interrupted, the retention was raised, and the same command then ended well with 2,864 of 7,190 samples in.

**Found by.** The outside review of 0.2.

**Cause.** The bookmark knew only the command. It knew neither where the job had begun, nor that the cluster at that URL had been restored or rebuilt.

**Fix.** The bookmark has the first time, the names of the blocks and the history of the cluster's log. The import begins again if it would now start earlier, or if either of the others differs. It also fails if the history has changed by its end.

**Test.** `TestAnImportBeginsAgainIfItsBookmarkWouldLeaveSamplesOut` in `cmd/vouch`.

**Cost.** `/internal/v1/cluster` has the new field `history`. A bookmark from the version before is not used.
