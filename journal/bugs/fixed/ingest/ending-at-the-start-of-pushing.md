# A series that was away just as its Prometheus began to push was named until it was back

**How it showed.** Remote write began with a series' stale marker, and the series was back 45 s later. That time was a `gap`, though nothing was missing. So was the time after an imported marker, if the import left out `up` and `up` had been pushed for that time.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The time from the marker to the next sample was learned as a first gap, and judged at the third sample. And the importer's word that no scrape had failed was taken only for times before any pushed `up`.

**Fix.** The time after a first marker is no gap. The importer sees every `up`, imported or not, so its word holds for any time.

**Test.** `TestAnEndingAtTheStartOfPushingIsNoGap` and `TestAnImportWithoutUpEndsASeriesAtATimeForWhichUpWasPushed`.

**Cost.** It takes format 5.
