# An old step could be withheld once many producers had come and gone

**How it showed.** Seed 78000389 of `TestFleets`: a group with one producer complete and one limited was withheld for 15 s, though a group may lack one. The complete one had since been scaled away.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Ended series are forgotten after a day, or after 15 minutes if their producer has many labels. Nothing then said which groups the producer fed, so it was complete in none.

**Fix.** A producer keeps one ended series for each metric and job as a witness, for the whole retention. But a shard has 4 MiB for those, which is at most 250 producers, and a group by a label that differs within a metric has only its witness's value.
So before an old step is withheld, the series of its group are [looked up in the raw store](a-forgotten-partner-withholds-nothing.md), and it is judged again. The witnesses serve where [that would be too much](../alerts/too-much-is-forgotten-to-look-up.md).

**Test.** `TestAProducerStaysCompleteAtOldStepsOnceItIsForgotten`, `TestAHostStaysCompleteAtOldStepsForAMetricThatItNoLongerHas` and `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting`.

**Cost.** The witnesses take format 5, and up to 4 MiB for a shard. A producer with witnesses stays listed as retired for the whole retention.
