# A recovery can state too late a position for its loss (open)

**How it showed.** `TestTwoDisksThatAreLostAsTheVotersChangeForkNothing` fails 3 of its first 6,000 seeds: 151, 1525 and 2485. One position has two entries.

**Found by.** The project's random tests.

**Cause.** The survivor's log ends in one or two entries that were never committed. While it is down, two other voters commit different entries at those positions, and then both lose their disks.
The log rightly waits for an operator, whose recovery begins a new history with the survivor's whole log. So no history forks, and only what the lost disks alone had is lost.
But the plan says that the loss begins after the survivor's last position, and it may begin after the last that the survivor is sure of: 39 and 38 in seed 151. The test holds the new history to the plan's position.
It was not checked whether the time that answers name as lost covers those entries.

**Fix.** None yet. The plan could state the earlier position. In a trial in which the test went by that one, all 6,000 seeds passed.

**Test.** `TestARecoveryKeepsWhatWasCommittedUpToThePositionThatItStates` runs seed 151, and is expected to fail.
