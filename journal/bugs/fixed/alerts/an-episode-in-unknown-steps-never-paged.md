# An episode that ended while its host was cut off never paged

**How it showed.** A host was cut off for 200 s, and was too hot for 100 of them. Its backlog arrived, and nobody was paged. So it was for a total that was too low during a gap, once the gap was joined up. A `for` that had paused could also run out of true steps.

**Found by.** The project's own developers, by reading. It had been filed as a limit.

**Cause.** A step is decided once. One that turns out true was only listed as a correction.

**Fix.** The rule's owner joins its corrections to the steps that were true, and looks for an episode that passes the `for`. It evaluates those steps again, since later samples may have undone a correction. If both readings agree on the episode and on its end, it goes into `VouchAlertsMissed`.
Nothing is listed while the series has an alert, or if one has fired since the episode began: steadily late hosts page by themselves. Nor is what a deletion has made true. The decisions and `ALERTS` stand.

**What failed.** To send such an episode as an alert was built earlier, and undone, since `TestADarkDepotIsOnePage` then had a second page. That test has a real spike of errors in the dark. It now wants one page for as long as the depot is dark, and afterwards one list with that spike.

**Cost.** A new field in the alerts' log, so it holds from format 9. Two range queries for a rule at each recheck, while it has such an episode that is not yet known to be over. Only the last 15 minutes are checked, so an earlier episode in a longer backlog is not listed.

**Test.** `TestAnEpisodeThatEndsWhileItsHostIsCutOffIsListed` and `TestNothingIsListedThatDidNotHappenOrHasPaged` in `internal/ruler`, and `TestADarkDepotIsOnePage` in `tools/alerts`.

**A bug of the fix.** An independent test of it found two false pages.

- A pod stopped without stale markers, and its successor began 30 s later. Once it counted as replaced, "traffic dropped" turned out true for the time between, and was listed, though no sample had come late.
  No episode is listed now if a replaced producer that may go into its series fell silent in the time that it reads. So a true episode of a total is not listed either, if a deploy without markers fell into it.
  See `TestAReplacedPodIsNoEpisode` and `TestADeployHidesNoEpisodeOfAnotherHost`.
- A file that left the shadow listed the episodes that it had missed there. From format 9, leaving ends the checks of a rule's earlier steps, as an edit does. `TestNothingIsListedThatDidNotHappenOrHasPaged` has that case.
