package plan_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
)

// FuzzDecode holds that a collector can run any plan that it accepts.
func FuzzDecode(f *testing.F) {
	for _, expr := range []string{
		`sum by (code) (rate(x{depot="d7"}[5m]))`, `x > 3`, `quantile without (code) (0.9, x offset 1m)`, `stddev(x / on (instance) y)`,
		`max(max_over_time(rate(x[1m])[5m:30s]))`, `count(histogram_quantile(0.9, x))`, `count_values("v", x)`, `topk(3, x)`,
	} {
		var slices []*plan.View
		for _, e := range plan.Build(1, []plan.Query{{Expr: expr, Step: time.Minute}}, "instance", nil).Entries {
			slices = append(slices, e.View)
		}
		f.Add(plan.Encode(1, slices))
	}
	for _, view := range []string{
		`"Expr":"x","Step":15000,"Merge":{"Kind":200}`, `"Expr":"x","Step":15000,"Op":7`, `"Expr":"x","Step":9223372036854775807`,
		`"Expr":"x offset -1m","Step":5000`, `"Expr":"x @ start()","Step":5000`, `"Expr":"vector(time())","Step":5000`,
		`"Expr":"absent(x)","Step":5000`, `"Expr":"x","Step":1`, `"Expr":"info(x)","Step":5000`,
	} {
		f.Add([]byte(`{"Format":2,"Views":[{` + view + `}]}`))
	}
	const now = 1_800_000_000_000
	points := []promql.FPoint{{T: now - 70_000, F: 4}, {T: now - 20_000, F: 5}, {T: now - 5000, F: 7}}
	series := []promql.Series{
		{Metric: labels.FromStrings("__name__", "x", "instance", "a", "depot", "d7", "le", "1"), Floats: points},
		{Metric: labels.FromStrings("__name__", "y", "instance", "a"), Floats: points},
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		version, slices, err := plan.Decode(text)
		if err != nil {
			return
		}
		if _, again, err := plan.Decode(plan.Encode(version, slices)); err != nil || len(again) != len(slices) {
			t.Fatalf("%d views came back as %d: %v", len(slices), len(again), err)
		}
		partial.NewEvaluator(slices).Partials(series, 1, 0, now-5000, now)
	})
}

func TestACollectorOnAnotherKindOfProcessorEvaluatesNothing(t *testing.T) {
	sent := plan.Encode(7, []*plan.View{plan.Build(7, []plan.Query{{Expr: "sum(deriv(x[1m]))"}}, "instance", nil).Entries[0].View})
	for processor, want := range map[string]int{runtime.GOARCH: 1, "": 1, "other": 0} {
		version, views, err := plan.Decode([]byte(strings.Replace(string(sent), runtime.GOARCH, processor, 1)))
		if version != 7 || len(views) != want || err != nil {
			t.Errorf("from %q it has %d views of version %d: %v", processor, len(views), version, err)
		}
	}
}
