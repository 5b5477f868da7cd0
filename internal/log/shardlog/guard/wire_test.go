package guard

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"vouch/internal/log/shardlog/layout"
)

func TestOnlyAMembersReportChangesTheLayout(t *testing.T) {
	f := func(sender, origin string, want bool) {
		t.Helper()
		adopted := false
		g := &Guard{cfg: Config{Name: "a", OnLayout: func(layout.Layout) { adopted = true }}}
		g.ledger.Layout = layout.Layout{Members: []layout.Member{{Name: "a"}, {Name: "b"}}, Removed: []string{"old"}}
		r := httptest.NewRequest("POST", pathReport, strings.NewReader(fmt.Sprintf(`{"name": %q, "layout": {"version": 9, "removed": ["a"]}}`, sender)))
		r.Header.Set("Origin", origin)
		g.handler(func(context.Context) error { return context.Canceled })(httptest.NewRecorder(), r)
		if adopted != want {
			t.Errorf("from %s, with the origin %q: adopted is %v", sender, origin, adopted)
		}
	}
	f("b", "", true)
	f("b", "http://evil.example", false)
	f("stranger", "", false)
	f("old", "", false)
}
