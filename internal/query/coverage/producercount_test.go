package coverage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/querytest"
	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A panel is one query's way through the roster and the coverage rule.
type panel struct {
	expr   parser.Expr
	rule   *coverage.Rule
	scopes []*rosterview.Scope
}

func newPanel(t testing.TB, text string, shards int) *panel {
	expr, err := engine.Parse(text)
	if err == nil {
		expr, err = engine.Resolve(expr, engine.Grid{})
	}
	if err != nil {
		t.Fatal(err)
	}
	p := &panel{expr: expr, rule: coverage.NewRule(expr, "instance")}
	var selectors []rosterview.Selector
	for _, matchers := range parser.ExtractSelectors(expr) {
		selectors = append(selectors, rosterview.NewSelector(matchers))
	}
	for range shards {
		p.scopes = append(p.scopes, rosterview.NewScope(selectors))
	}
	return p
}

func (p *panel) read(t testing.TB, rosters []*roster.Roster, back uint64, g engine.Grid, staleness int64, completeness *rosterview.Completeness) {
	from, to := engine.Span(p.expr, g, 0)
	completeness.Reset()
	for i, r := range rosters {
		d := rosterview.Demand{Reads: batch.Span{From: from - 1, To: to}, Time: g.End, Staleness: staleness}
		if _, err := r.View().Read(p.scopes[i], r.Position()-min(back, r.Position()-1), d, completeness); err != nil {
			t.Fatal(err)
		}
	}
	completeness.Narrow(p.rule.Windows(g))
}

var twinned = []string{
	`sum(x)`, `sum(rate(x[1m]))`, `sum by (depot) (x)`, `sum by (code) (rate(x[30s]))`, `sum by (code, depot) (x)`, `x`, `y{depot="d1"}`,
	`sum by (instance) (x)`, `sum without (instance) (x)`, `sum(z)`, `z`, `sum by (depot) (x) / sum by (depot) (y)`,
	`sum by (depot) (x - x offset 45s)`, `sum by (depot) (x * on (instance) group_left y)`, `sum by (depot) (x @ 1800000100)`,
	`sum by (depot) (sum by (instance) (x) * on (instance) group_left (depot) y)`, `sum by (instance) (sum by (depot) (x))`,
	`sum by (instance) (label_replace(x, "instance", "$1", "instance", "(h.).*"))`, `max_over_time(sum by (depot) (y)[1m:10s])`,
	`sum by (depot) (x) or on () vector(0)`, `sum(up)`, `sum(x{depot="d0"} or y @ 1800000200)`,
	`sum by (instance) (x * on (depot) group_left max by (depot) (y))`, `sum by (code) (x and on (depot) y)`, `sum by (depot) (y or on (instance) x)`,
	`sum by (depot) (x / y)`, `sum(z unless x)`,
	`sum by (name) (label_replace(x, "name", "$1", "__name__", "(.*)"))`,
}

// A cache lasts through every change to the fleet, and serves grids and cuts in any order.
func FuzzWhatIsWithheldIsThatOfTheNaiveTwin(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	for _, seed := range []uint64{24, 120, 165, 173} { // A replaced producer has a gap before the query's windows.
		f.Add(seed)
	}
	f.Add(uint64(177)) // A series is presumed down before its partner in a join ends.
	f.Add(uint64(183)) // Two sides of a join withhold the same steps of a group, and only one is down.
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		fleet, calm := rostertest.New(rng, 1+rng.IntN(3), 2+rng.IntN(40)), 20+rng.IntN(300)
		var panels []*panel
		for range 4 {
			panels = append(panels, newPanel(t, twinned[rng.IntN(len(twinned))], len(fleet.Rosters)))
		}
		caches := make([]coverage.Cache, 1+rng.IntN(2)*3)
		for range 300 {
			fleet.Step(calm)
			i := rng.IntN(len(panels))
			p, g := panels[i], engine.Grid{End: fleet.Now - rng.Int64N(30_000), Step: rng.Int64N(3) * 7000}
			g.Start = g.End - g.Step*rng.Int64N(20)
			completeness := new(rosterview.Completeness)
			p.read(t, fleet.Rosters, []uint64{0, 0, 0, 1, 30}[rng.IntN(5)], g, []int64{60_000, 8000}[rng.IntN(30)/29], completeness)
			if rng.IntN(8) == 0 {
				completeness = coverage.Excuse(completeness, coverage.Replacements(completeness, "instance"))
			}
			least := []float64{0.9, 0.9, 0.5, 1}[rng.IntN(4)]
			got, want := fmt.Sprint(coverage.AsTheTwinKnows(p.rule.Withhold(&caches[i%len(caches)], completeness, least, g, nil))), fmt.Sprint(p.rule.NaiveWithhold(completeness, least, g))
			if got != want {
				t.Fatalf("%s on %+v with %g:\n got %s\nwant %s", p.expr, g, least, got, want)
			}
		}
	})
}

func TestAnIndexFindsWhatCoversASeries(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	random := func() (p coverage.Pattern) {
		for _, name := range []string{"a", "b", "c"} {
			if value := rng.IntN(4); value > 0 {
				p = append(p, labels.Label{Name: name, Value: []string{"", "1", "2"}[value-1]})
			}
		}
		return p
	}
	for range 500 {
		series := labels.New(random()...).WithoutEmpty()
		var all []coverage.Withheld
		var got, want []int64
		for i := range rng.Int64N(60) {
			w := coverage.Withheld{Pattern: random(), From: i}
			if rng.IntN(10) == 0 {
				w = coverage.Withheld{Bare: true, From: i}
			}
			all = append(all, w)
			if w.Covers(series) {
				want = append(want, i)
			}
		}
		coverage.NewIndex(all).Covering(series, func(w coverage.Withheld) { got = append(got, w.From) })
		slices.Sort(got)
		if !slices.Equal(got, want) {
			t.Fatalf("%s is covered by %v, want %v", series, got, want)
		}
	}
}

func TestAGroupThatOnlyLooksLikeOneHostsIsCounted(t *testing.T) {
	f := newFleet(t)
	f.want(`sum by (instance) (label_replace(label_join(x{depot="big"}, "was", "", "instance"), "instance", "$1", "instance", "(big).*"))`, 0.9, "big=20")
	f.want(`sum by (instance) (sum by (depot) (x{depot="big"}))`, 0.9, "all=20")
}

func TestAnInstantInTheFutureNamesTheGapsAtItsWatermark(t *testing.T) {
	f := newFleet(t)
	clear(f.silent)
	f.run(2 * step)
	for _, at := range []int64{f.Now(), f.Now() + 3600_000} {
		a, err := f.Ask(`sum(count_over_time(x{depot="thin"}[3m]))`, querytest.At(at))
		if err != nil || a.Certificate.Producers.AbsentCount != 2 {
			t.Errorf("%d ms ahead: %+v, %v", at-f.Now(), a.Certificate.Producers, err)
		}
	}
}
