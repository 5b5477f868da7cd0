# A recovery could state too late a position for its loss

**How it showed.** `TestTwoDisksThatAreLostAsTheVotersChangeForkNothing` failed 3 of its first 6,000 seeds: 151, 1525 and 2485. One position had two entries.

**Found by.** The project's random tests.

**Cause.** The survivor's log ends in one or two entries that were never committed. While it is down, two other voters commit different entries at those positions, and then both lose their disks.
The log rightly waits for an operator, whose recovery begins a new history with the survivor's whole log. So no history forks, and only what the lost disks alone had is lost.
But the plan said that the loss begins after the survivor's last position, and it may begin after the last that the survivor is sure of: 39 and 38 in seed 151.

**Fix.** The plan counts the entries that the survivor cannot know to be committed, and `vouch recover` says from which position the loss may begin. The entries are still kept, since they have usually been acknowledged.

**Not tested.** By the code, answers name the time as lost from the earliest seal of a live producer, and so cover known producers' samples in the replaced entries. No run has shown that.

**Cost.** None. The test's world now holds the new history to the position that the plan is sure of, where it went by the last.

**Test.** `TestARecoveryKeepsWhatWasCommittedUpToThePositionThatItStates` runs the three seeds.
