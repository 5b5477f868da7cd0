# A team's new target takes over the failure of a namesake whose sender is paused

**How it showed.** A team had two clusters whose targets share `job` and `instance`, and whose `up` it may not write. The first one's target failed, and its Prometheus was paused for 45 s while the second's started.
`sum(m{cluster="0"}) or vector(0)` went from refused to a clean 0. It stayed so after the first resumed, and sent an `up` of 0 every 5 s.

**Found by.** A tester of [the fix that caused it](../access/refused-ups-on-a-shared-exporter.md), with real Prometheus servers. Earlier versions took the two for one target even without a pause.

**Cause.** A lane took a target that began while its namesake was silent for that one under new labels, and joined their timelines. Its success then ended the other's series, and nothing undid that when the other is heard again.

**What was tried first.** Marking the former as given up, which its next turn takes back. One of 16 generated cases still failed: the guess is also relayed to other lanes as a removal, and came back to the lane that had made it.

**Fix.** Both targets keep their own turns. The former gets a removal at the newcomer's first turn, and that coincidence is how a verdict knows the removal for a guess. A guessed removal leads on to the newcomer only until the former fails again, and proves the end of no series.
A break whose verdict rests on the guess is kept for two hours, and so is the target that an open failure began with.

**Cost.** A healthy target of that kind whose labels change without markers has its old series named until they lapse, where the newcomer's count ended them.

**Test.** `TestANamesakeEndsNothingOfATargetWhoseSenderIsPaused`, which passed 200 seeds, and `TestARefusedUpFailsOnUnderNewLabelsWithoutAMarker`.
