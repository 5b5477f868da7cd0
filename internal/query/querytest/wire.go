package querytest

import (
	"testing"

	"vouch/internal/promql/plan"
)

// CheckWire checks that a collector reads each of the queries' views as the server does. If it
// did not, its partials would match nothing, and the cluster would repair them for ever.
func CheckWire(t testing.TB, queries []plan.Query) {
	t.Helper()
	for _, e := range plan.Build(1, queries, Label, nil).Entries {
		_, got, err := plan.Decode(plan.Encode(1, []*plan.View{e.View}))
		if err != nil {
			t.Errorf("%s: %v", e.Text, err)
		} else if s := got[0]; s.ID != e.ID || s.Def.ID != e.Def.ID || s.Def.Reach != e.Def.Reach || s.Def.Lag != e.Def.Lag {
			t.Errorf("%s has become %s, with another ID or window", e.Text, s.Text)
		}
	}
}
