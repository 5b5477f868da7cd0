package promapi

import (
	"encoding/json"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/cut"
	"vouch/internal/server/api/apitest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
)

// Whatever the form, the engine gets a grid that it can afford, or the client gets a 400.
func FuzzQueryForm(f *testing.F) {
	f.Add("query=sum(up)&start=1&end=2026-01-01T00:00:00Z&step=1y&timeout=5s&limit=3&lookback_delta=1m")
	f.Add("query=up&time=1e300&max_staleness=7&max_error=0&error_kind=rank&min_confidence=.9&min_coverage=1&source=exact&certificate=full&cut=x")
	f.Add("query=%zz&start=-1e300&end=1e300&step=0.0001&match[]={a=~'.%2b'}")
	d := dispatch.New(dispatch.Config{Timeout: 30 * time.Second}, access.Port{}, prometheus.NewRegistry())
	a := &handler{Dispatcher: d, defaults: query.Defaults()}
	f.Fuzz(func(t *testing.T, form string) {
		for _, grid := range []func(*call.Params) engine.Grid{instantGrid, rangeGrid} {
			c := apitest.Posted(form)
			req, timeout, err := a.readQuery(c, grid)
			engine.ParseSelector(c.Params().Get("match[]"))
			if err != nil {
				w := c.W.(*httptest.ResponseRecorder)
				a.Fail(c, call.Classify(err), query.Unanswered(req.Options).Certificate)
				if w.Code != 400 || !json.Valid(w.Body.Bytes()) {
					t.Fatalf("%d %s", w.Code, w.Body)
				}
				continue
			}
			engine.Parse(req.Expr)
			if n := req.Grid.Len(); n < 1 || n > maxPoints+1 || timeout <= 0 || timeout > a.Timeout {
				t.Fatalf("%+v has %d points and %s", req.Grid, n, timeout)
			}
			if _, err := json.Marshal(query.Unanswered(req.Options).Certificate); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestTheDefaultTimeOfACutIsWhenItWasTaken(t *testing.T) {
	const taken = 1_700_000_000_000
	d := dispatch.New(dispatch.Config{Timeout: 30 * time.Second}, access.Port{}, prometheus.NewRegistry())
	a := &handler{Dispatcher: d, defaults: query.Defaults()}
	req, _, err := a.readQuery(apitest.Posted("query=up&cut="+cut.Cut{Taken: taken}.String()), instantGrid)
	if err != nil || req.Grid.End != taken {
		t.Errorf("the time is %d, want %d: %v", req.Grid.End, taken, err)
	}
}
