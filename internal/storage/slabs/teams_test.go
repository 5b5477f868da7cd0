package slabs

import (
	"errors"
	"testing"
	"time"

	"vouch/tools/testkit"
)

func TestOneTeamsRulesLeaveAnothersSomeCores(t *testing.T) {
	ruleOf := func(team string, cost time.Duration) *view {
		return &view{class: forRule, team: team, hasTeam: true, step: 15_000, cost: cost}
	}
	var symptom error
	if left := tooMany([]*view{ruleOf("small", time.Millisecond), ruleOf("large", time.Hour)}, 1, 0); len(left) == 0 {
		symptom = errors.New("a rule that needs 240 cores is computed at each step")
	}
	testkit.KnownIssue(t, "a-teams-rules-have-no-budget", symptom)
}
