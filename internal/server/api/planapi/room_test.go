package planapi

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/promql/plan"
	"vouch/internal/team"
)

func TestATeamsSetsStopAtItsOwnLimit(t *testing.T) {
	for want, set := range map[int][]plan.Query{8: {{Expr: strings.Repeat("x", 4<<20)}}, 2048: nil} {
		sets := map[string][]plan.Query{}
		for len(sets) <= want && checkTeamsRoom(new(team.Team), sets, "next", set) == nil {
			sets[fmt.Sprint(len(sets))] = set
		}
		if err := checkTeamsRoom(new(team.Team), sets, "0", set); len(sets) != want || err != nil {
			t.Errorf("it has %d sets, and not %d; replacing one gives %v", len(sets), want, err)
		}
	}
}
