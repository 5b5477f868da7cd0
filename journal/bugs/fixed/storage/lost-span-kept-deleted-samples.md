# A file that had lost samples kept deleted ones on the disk

**How it showed.** A file with one span that was damaged on every replica was never written anew. Deleted samples in it stayed on the disk, though hidden, and a lost time was still refused after it had been deleted.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Cleaning took only the files that may be merged.

**Fix.** It also takes those with lost spans. The new file keeps the spans, but for those that were deleted whole.

**Test.** `TestAFileWithLostSamplesIsCleanedOfDeletedOnes` and `TestAMergeThatMeetsDamageFailsWhateverItReadsNext` in `storage/rawstore`.
