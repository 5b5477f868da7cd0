# A host that teams share broke a join with `vouch_producer_up`

**How it showed.** `load * on (instance) group_left vouch_producer_up` got a 422 once any host had targets of two teams.

**Found by.** An independent tester, on real processes.

**Cause.** [A fix](a-shared-name-hid-a-teams-own.md) gave such a host one series for each team.

**Fix.** Those that a selector matches are one series again, with their common labels and their least value. They stay apart where the selector or a `by` needs the labels in which they differ, and under `max by`.
The greatest value would have let one team mute `vouch_producer_up == 0` for another.

**Test.** `TestAHostThatTeamsShareJoinsWithOneProducerUp`.
