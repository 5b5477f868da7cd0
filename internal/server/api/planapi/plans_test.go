package planapi

import (
	"reflect"
	"strings"
	"testing"

	"vouch/internal/promql/plan"
	"vouch/internal/server/api/apitest"
	"vouch/internal/server/api/call"
)

// Any set that is read must plan without a panic, and reach collectors intact.
func FuzzPlanSet(f *testing.F) {
	f.Add(`{"queries": [{"expr": "sum by (a) (rate(x{b='c'}[5m])) > 1", "step": "15s", "range": 3600}]}`)
	f.Add(`{"queries": [{"expr": "quantile(0.9, x offset 1h)", "error_kind": "rank", "max_error": 0.1, "min_confidence": 0.9}, {"expr": "("}]}`)
	f.Add(`{"queries": [{"expr": "max(max_over_time(x[1h:7s] @ 5))", "step": "0.001", "range": "290y"}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		c := apitest.Posted(body)
		if err := c.ReadBody(); err != nil {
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

func TestASetOfTinyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	queries := func(c *call.Call) error { _, err := readQueries(apitest.WithMemory(t, 40<<20), c, 0); return err }
	for _, item := range []string{"{}", "null"} {
		list := "[" + strings.Repeat(item+",", 400_000) + item + "]"
		apitest.RefusesEarly(t, "a set", []byte(`{"queries":`+list+`}`), queries)
		apitest.RefusesEarly(t, "a set with two lists", []byte(`{"queries":`+list+`,"Queries":[]}`), queries)
	}
}
