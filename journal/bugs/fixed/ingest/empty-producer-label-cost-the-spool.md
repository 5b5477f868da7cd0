# A collector could forget the producer label, and then delete its spool

**How it showed.** It was found by reading. The file `producer-label` was emptied and written again at every start.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A full disk or a power cut would leave it empty. The next start during an outage would guess `instance`, and a wrong guess has the whole spool deleted.

**Fix.** The file is written only when the label changes, and then synced and renamed into place.

**Test.** `TestARestartDoesNotWriteTheProducerLabelAgain`.
