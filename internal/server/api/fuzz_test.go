package api

import (
	"encoding/json"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
)

func posted(body string) *call {
	r := httptest.NewRequest("POST", "/", strings.NewReader(body))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return &call{w: httptest.NewRecorder(), r: r}
}

// Whatever the form, the engine gets a grid that it can afford, or the client gets a 400.
func FuzzQueryForm(f *testing.F) {
	f.Add("query=sum(up)&start=1&end=2026-01-01T00:00:00Z&step=1y&timeout=5s&limit=3&lookback_delta=1m")
	f.Add("query=up&time=1e300&max_staleness=7&max_error=0&error_kind=rank&min_confidence=.9&min_coverage=1&source=exact&certificate=full&cut=x")
	f.Add("query=%zz&start=-1e300&end=1e300&step=0.0001&match[]={a=~'.%2b'}")
	a := New(Config{Defaults: query.Defaults(), Timeout: changeTimeout, Registry: prometheus.NewRegistry()})
	f.Fuzz(func(t *testing.T, form string) {
		for _, grid := range []func(*params) engine.Grid{instantGrid, rangeGrid} {
			c := posted(form)
			req, timeout, err := a.readQuery(c, grid)
			engine.ParseSelector(c.params().Get("match[]"))
			if err != nil {
				w := c.w.(*httptest.ResponseRecorder)
				a.fail(c, classify(err), blankCertificate(req.Options))
				if w.Code != 400 || !json.Valid(w.Body.Bytes()) {
					t.Fatalf("%d %s", w.Code, w.Body)
				}
				continue
			}
			engine.Parse(req.Expr)
			if n := req.Grid.Len(); n < 1 || n > maxPoints+1 || timeout <= 0 || timeout > a.Timeout {
				t.Fatalf("%+v has %d points and %s", req.Grid, n, timeout)
			}
			if _, err := json.Marshal(blankCertificate(req.Options)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// Any set that is read must plan without a panic, and reach collectors intact.
func FuzzPlanSet(f *testing.F) {
	f.Add(`{"queries": [{"expr": "sum by (a) (rate(x{b='c'}[5m])) > 1", "step": "15s", "range": 3600}]}`)
	f.Add(`{"queries": [{"expr": "quantile(0.9, x offset 1h)", "error_kind": "rank", "max_error": 0.1, "min_confidence": 0.9}, {"expr": "("}]}`)
	f.Add(`{"queries": [{"expr": "max(max_over_time(x[1h:7s] @ 5))", "step": "0.001", "range": "290y"}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		c := posted(body)
		if err := c.readBody(); err != nil {
			t.Fatal(err)
		}
		queries, err := readQueries(t.Context(), c, 0)
		if err != nil {
			return
		}
		var slices []*plan.View
		var sent, got []plan.ID
		for _, e := range plan.Build(1, queries, "instance", nil).Entries {
			slices, sent = append(slices, e.View), append(sent, e.View.ID)
		}
		_, slices, err = plan.Decode(plan.Encode(1, slices))
		for _, s := range slices {
			got = append(got, s.ID)
		}
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Fatalf("sent %x, got %x: %v", sent, got, err)
		}
	})
}
