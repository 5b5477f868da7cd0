# An old step can be withheld once many producers have come and gone (open)

**How it showed.** Seed 78000389 of `TestFleets`: a group with one producer complete and one limited was withheld for 15 s, though a group may lack one. The complete one had since been scaled away.

**Cause.** Ended series are forgotten after a day, or after 15 minutes if their producer has many labels. Nothing then said which groups the producer fed, so it was complete in none.

**Fix.** In part. A producer keeps one ended series for each metric and job as a witness, for the whole retention. Witnesses are real series, so they never show a step at which a group had nobody.
What is left: a shard has 4 MiB for them, which is at most 250 producers, and none while memory is short. And a group by a label that differs within a metric has only its witness's value.
No bound can be avoided in the roster: any two sets of groups that a pod may have fed need different answers, so it would have to keep every label of every pod, which is what forgetting is there to avoid.
Counting a forgotten producer in every group would show steps at which a group had nobody, which is worse than withholding. A full fix would look old steps' producers up in the raw store, and was not built.

**Test.** `TestAProducerStaysCompleteAtOldStepsOnceItIsForgotten`, which is expected to fail after 600 others have gone, and `TestAHostStaysCompleteAtOldStepsForAMetricThatItNoLongerHas`.

**Cost.** It takes format 5, and up to 4 MiB for a shard. A producer with witnesses stays listed as retired for the whole retention.
