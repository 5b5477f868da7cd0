# A host that teams share broke a join with `vouch_producer_up`

**How it showed.** `load * on (instance) group_left vouch_producer_up` got a 422 once any host had targets of two teams.

**Found by.** An independent tester, on real processes.

**Cause.** [A fix](../alerts/a-shared-name-hid-a-teams-own.md) gave such a host one series for each team.

**Decision.** That stays, and the changelog has the step: join with `min by (instance)`.
Merging the series that a selector matches was built, and undone. An independent test then had `sum` and `sum(sum by (job))` differ, and an alert lose the label that routes it. A clear error is better than that.

**Test.** `TestAHostThatTeamsShareHasAProducerUpForEach`.
