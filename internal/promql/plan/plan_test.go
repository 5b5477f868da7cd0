package plan_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

func build(exprs ...string) *plan.Plan {
	var queries []plan.Query
	for _, expr := range exprs {
		queries = append(queries, plan.Query{Expr: expr})
	}
	return plan.Build(1, queries, "instance", nil)
}

func TestSharing(t *testing.T) {
	f := func(definitions, slices int, exprs ...string) {
		t.Helper()
		if p := build(exprs...); p.Definitions() != definitions || len(p.Entries) != slices {
			t.Errorf("%q: %d definitions and %d views, want %d and %d", exprs, p.Definitions(), len(p.Entries), definitions, slices)
		}
	}
	f(1, 2, `sum(x{depot="a"})`, `sum(x{depot="b"})`)
	f(1, 2, `x{depot="a"} / y{depot="a"}`, `x{depot="b"} / y{depot="b"}`)
	f(1, 1, `sum(x{depot="a",job="j"})`, `sum(x{job=~"j",depot="a",host=~".*"})`)
	f(1, 1, `sum(x) > 1`, `sum(x) > 2`, `avg(x)`, `sum((x))`)
	f(1, 1, `sum by (a, b) (x)`, `sum(x) by (b, a)`)
	f(1, 1, `quantile(0.5, x)`, `quantile(0.99, x)`)
	f(1, 3, `free / size < 0.1`, `free / size < 0.05`, `free / size`)
	f(2, 2, `x{depot="a"} / y{depot="b"}`, `x{depot="a"} / y{depot="a"}`)
	f(2, 2, `sum(rate(x[1m]))`, `sum(rate(x[2m]))`)
	f(0, 0, `sum(`, `1 + 1`, `x[5m]`)
}

func TestAViewKeepsTheLongestHistoryAskedOfIt(t *testing.T) {
	ask := func(step, span time.Duration) plan.Query { return plan.Query{Expr: `sum(x)`, Step: step, Range: span} }
	p := plan.Build(1, []plan.Query{ask(15*time.Second, time.Hour), ask(15*time.Second, time.Minute)}, "instance", nil)
	if len(p.Entries) != 1 || !p.Covers(ask(15*time.Second, time.Hour)) || !p.Covers(ask(time.Minute, time.Hour)) {
		t.Errorf("the plan %+v does not cover its own query, or a coarser one", p.Entries)
	}
	if p.Covers(ask(20*time.Second, time.Hour)) || p.Covers(ask(15*time.Second, 2*time.Hour)) {
		t.Error("the plan covers another grid, or a longer range")
	}
}

func TestAProducerMeetsOnlyItsOwnOf50000Expressions(t *testing.T) {
	var exprs []string
	for metric := range 500 {
		for depot := range 100 {
			exprs = append(exprs, fmt.Sprintf(`sum by (code) (rate(m%d_total{depot="d%d"}[5m]))`, metric, depot))
		}
	}
	p := build(exprs...)
	if p.Definitions() != 500 || len(p.Entries) != 50_000 {
		t.Fatalf("%d definitions and %d views", p.Definitions(), len(p.Entries))
	}
	var got []string
	for _, m := range p.Index().Match([]labels.Labels{
		labels.FromStrings("__name__", "m7_total", "depot", "d3", "code", "200"),
		labels.FromStrings("__name__", "other", "depot", "d3"),
		labels.FromStrings("__name__", "m7_total", "depot", "d3", "code", "500"),
		labels.FromStrings("__name__", "m8_total", "depot", "elsewhere"),
	}) {
		got = append(got, fmt.Sprint(m.View.Text, m.Series))
	}
	if want := []string{`rate(m7_total{depot="d3"}[5m])[0 2]`}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestViewsKeepTheirIDsOnTheWire(t *testing.T) {
	rng := rand.New(rand.NewPCG(0, 0))
	var queries []plan.Query
	for range 5000 {
		queries = append(queries, plan.Query{Expr: querytest.RandomExpr(rng, 1+rng.IntN(3))})
	}
	for _, expr := range []string{
		`{job=~".*", instance="a"}`, `sum({__name__=~"x"})`, `{"a.b", "c d"="é\n"}`, `x > NaN`, `x * -0`, `x ^ -1`, `(-1) ^ x`, `-x ^ 2`, `x * 1e-320`,
		`x * 5m`, `rate(x[1m * 2] offset (1s + 1ms))`, `rate(x[1.5])`, `(x + y) * z`, `x - (y - z)`, `sum by ("a.b") (x)`, `x{a="1", a="1"}`, `x{a="1", a="2"}`,
	} {
		queries = append(queries, plan.Query{Expr: expr})
	}
	querytest.CheckWire(t, queries)
}

func TestDecodeRefusesWhatIsNoPlan(t *testing.T) {
	good := string(plan.Encode(1, []*plan.View{build(`sum(x)`).Entries[0].View}))
	for _, change := range [][2]string{{`{`, `[`}, {`"Format":`, `"Format":9`}, {`"x"`, `"x{"`}, {`"x"`, `"1"`}, {`"x"`, `"x[1m]"`}, {`15000`, `0`}} {
		if bad := strings.Replace(good, change[0], change[1], 1); bad == good {
			t.Errorf("%s has no %s", good, change[0])
		} else if _, _, err := plan.Decode([]byte(bad)); err == nil {
			t.Errorf("%s was taken", bad)
		}
	}
}

func TestAnInstantPanelIsKeptBackToItsOwnLastStep(t *testing.T) {
	p := plan.Build(1, []plan.Query{{Expr: "sum(increase(x[13d]))", Step: 20 * time.Minute}}, "instance", nil)
	if e := p.Entries[0]; e.Def.Step != plan.BaseStep.Milliseconds() || e.History < (20*time.Minute).Milliseconds() {
		t.Errorf("it is kept for %d ms, every %d", e.History, e.Def.Step)
	}
}

func TestTheDifferencesOfTwoPlansLeadFromOneToTheOther(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	held := map[plan.ID]plan.Entry{}
	var older *plan.Plan
	for version := range uint64(50) {
		var queries []plan.Query
		for range rng.IntN(30) {
			queries = append(queries, plan.Query{Expr: fmt.Sprintf("sum(x%d)", rng.IntN(12)), Urgent: rng.IntN(8) == 0})
		}
		p := plan.Build(version, queries, "instance", older)
		changed, gone := p.Since(older)
		for _, e := range changed {
			held[e.ID] = e
		}
		for _, id := range gone {
			delete(held, id)
		}
		for id, e := range held {
			if found, ok := p.Find(id); !ok || found.Urgent != e.Urgent {
				t.Fatalf("plan %d has %+v for %s, and the differences give %+v", version, found, e.Text, e)
			}
		}
		changed, gone = plan.Build(version, queries, "instance", p).Since(p)
		if len(held) != len(p.Entries) || len(changed)+len(gone) > 0 {
			t.Fatalf("plan %d has %d views of %d, and differs from itself in %d", version, len(held), len(p.Entries), len(changed)+len(gone))
		}
		older = p
	}
}

func TestAChangedPlanIsLikeOneBuiltAfreshAndLeavesTheOlderAlone(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	var all []plan.Query
	for range 60 {
		expr := fmt.Sprintf(`sum(x%d{depot="%d"}) / sum(x%d)`, rng.IntN(3), rng.IntN(3), rng.IntN(3))
		all = append(all, plan.Query{Expr: expr, Step: time.Duration(1+rng.IntN(2)) * time.Minute, Range: time.Duration(rng.IntN(3)) * time.Hour, Urgent: rng.IntN(8) == 0})
	}
	describe := func(p *plan.Plan) (text string) {
		for _, e := range p.Entries {
			text += fmt.Sprintln(e.ID, e.History, e.Declared, e.Urgent, e.Learned)
		}
		for _, q := range all {
			text += fmt.Sprintln(p.Has(q.Expr), slices.Collect(p.Views(q)))
		}
		return fmt.Sprintln(text, p.Definitions(), p.Covers(all[0]), len(p.QueriesSince(nil)))
	}
	p, held := plan.Build(0, nil, "instance", nil), map[plan.Query]plan.Query{}
	for version := range uint64(100) {
		key, was := all[rng.IntN(len(all))], describe(p)
		next := p.Change(version, nil, []plan.Query{key}, nil)
		delete(held, key)
		if rng.IntN(3) > 0 {
			q := key
			q.Learned = rng.IntN(2) == 0
			held[key] = q
			next = p.Change(version, []plan.Query{q}, nil, nil)
		}
		if describe(next) != describe(plan.Build(version, slices.Collect(maps.Values(held)), "instance", nil)) || describe(p) != was {
			t.Fatalf("change %d, of %+v, gives another plan, or has changed the one before", version, key)
		}
		p = next
	}
}
