# An old step can be withheld once a producer that was complete there is forgotten (open)

**How it showed.** Seed 78000389 of `TestFleets`: a group with one producer complete and one limited was withheld for 15 s, though a group may lack one. The complete one had since been scaled away.

**Cause.** Ended series are forgotten after a day, or after 15 minutes if their producer has many labels. Nothing then says which groups the producer fed, so it is complete in none.

**Fix.** None. Counting it in every group would show steps at which a group had nobody, and keeping the labels for the whole retention is what forgetting is there to avoid. Too much is withheld, and no value is wrong.

**Test.** `TestAProducerStaysCompleteAtOldStepsOnceItIsForgotten`, which is expected to fail.
