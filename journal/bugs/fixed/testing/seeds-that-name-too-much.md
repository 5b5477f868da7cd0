# Some simulated runs named or withheld too much

**How it showed.** In nine runs among about ten thousand new ones, a host was named or a group was withheld though the oracle found nothing missing there. No value was wrong.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** There were seven causes, and two were the ledger's.

| seeds | cause |
| --- | --- |
| 9302010 | A new series of a slow OTLP export was due with its producer's quickest series. |
| 92000842, 91000592 | A late sample inside a series' only gap taught it nothing, so that gap was later judged as if it were empty, or by another series' interval. |
| 9403835 | After two long gaps, a series was named for its next turn before that had come. |
| 9403629, 9403935 | A producer with series that were down counted for nobody in their group, though its other series there went on. With one broken exporter on every host, one dead host would have withheld the fleet's sum. |
| 92001540 | A refused sample that came out of order was missing for 5 minutes, though its series' next was known. |
| 9304319 | The ledger took a series for timed after its second sample, though the first had been lost. |
| 9401418 | The ledger took a producer for complete in a join though it had only one side of it. |

**Fix.** A new series borrows the interval of its export. Late samples in a first gap are learned from as if they had come in order. A series that has slowed is waited for until its former turn is overdue. A producer stays complete in a group by the series that carry on there. The ledger counts the samples that arrived, and asks for both sides.

**Test.** `TestANewSeriesOfASlowExportIsNotDueWithAQuickJob`, `TestALateSampleInAFirstGapShowsTheInterval`, `TestASeriesThatIsBackAtItsPaceWasNeverNamedForTheTurnBetween`, `TestAHostWithSeriesThatAreDownIsCompleteByItsOthers`, `TestWhatFollowsARefusedSeriesDecidesHowLongItIsMissing`, and the seeds themselves.

**Cost.** It takes format 5. While a slower pace is in doubt, queries wait up to 9 s after each of its samples' former turns.
