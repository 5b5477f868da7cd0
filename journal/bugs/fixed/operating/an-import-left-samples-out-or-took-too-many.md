# `vouch import` left history out and succeeded, or took blocks that count twice

**How it showed.** It exited with 0 after saving 15 days of 40. An alert that had fired was a clean 0. A rate was 8 for 4 from a folder with blocks that were marked for deletion, and from a receiver's blocks with the label `tenant_id`.

**Found by.** An independent test of the guide to moving over, and one of setups from public bug reports.

**Cause.** What was beyond the retention got only a line of text, and `ALERTS` was left out on purpose. Only a bucket's listing looked for marks. Every label in a block was taken for a sender's.

**Fix.** The command saves what it can, and then fails if the retention or downsampling has cost wanted samples, or if there were none. It imports `ALERTS`, which queries treat as they do a pushed one. It leaves out a folder's marked blocks, and says so. It asks the cluster whether that has some of its series without a label that only the blocks give, and then sends nothing until `--label` decides.

**Cost.** A script that imports more than the retention must give `--from`. Blocks with labels take three more requests.

**Test.** `TestAnImportFailsIfItLeavesOutWhatItWasNotAskedTo`, `TestAnImportBringsTheHistoryOfAlerts`, `TestAFoldersBlocksThatAreMarkedForDeletionAreLeftOut` and `TestAnImportAsksAboutALabelThatOnlyItsBlocksHave` in `cmd/vouch`.
