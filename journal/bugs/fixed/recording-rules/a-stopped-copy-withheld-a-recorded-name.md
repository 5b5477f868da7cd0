# A stopped copy withheld a recorded name

**How it showed.** A Prometheus that sent its own results of a rule was stopped. Queries of that name were refused as `incomplete`, though every host of the rule was complete.

**Found by.** Independent tests on real processes.

**Cause.** `View.Withheld` judged the sent series even where the rule's result took its place.

**Fix.** A missing sent series withholds only the steps at which the rule has no result with its labels. An aggregation is judged without the sent series if all the missing ones are replaced so. The sender is still named.

**Test.** `TestAStoppedCopyWithholdsNoResultThatTakesItsPlace` in `internal/ruler`.
