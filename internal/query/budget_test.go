package query_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime/metrics"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/refusal"
)

// wideHost has so many series, each with a new value every 15 s.
func wideHost(t *testing.T, series, samples int) *querytest.Rig {
	all := make([]promql.Series, series)
	for i := range all {
		all[i].Metric = labels.FromStrings("__name__", "x", "i", fmt.Sprint(i), "instance", "a")
		for j := range samples {
			all[i].Floats = append(all[i].Floats, promql.FPoint{T: epoch - int64(samples-1-j)*15_000, F: float64(i*samples + j)})
		}
	}
	r := querytest.New(t, 1, epoch)
	r.Push(all...)
	return r
}

func allocated() uint64 {
	s := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(s)
	return s[0].Value.Uint64()
}

func padded(inner string, bytes int) string {
	return fmt.Sprintf(`label_replace(%s, "a", %q, "", "")`, inner, strings.Repeat("x", bytes))
}

func joined(inner string, times ...int) string {
	for _, n := range times {
		inner = fmt.Sprintf(`label_join(%s, "a", ""%s)`, inner, strings.Repeat(`, "a"`, n))
	}
	return inner
}

// Each would take gigabytes or hours. It must be refused for good before it has, declared or not.
func TestAHostileQueryIsRefusedBeforeItHasCostMuch(t *testing.T) {
	r := wideHost(t, 2000, 240)
	hour := engine.Grid{Start: epoch - 3600_000, End: epoch, Step: 15_000}
	for name, expr := range map[string]string{
		"joined constant":        joined(padded("vector(1)", 1000), 100, 100, 2000),
		"joined series":          "count(" + joined(padded("x", 1000), 100, 100) + ")",
		"repeated capture":       fmt.Sprintf(`label_replace(%s, "b", %q, "a", "(.*)")`, padded("x", 1000), strings.Repeat("$1", 5000)),
		"copied by a join":       "x * on () group_left (a) " + joined(padded("vector(1)", 1000), 2000),
		"beside raw samples":     "x @ end() * on () group_left (a) " + joined(padded("vector(1)", 1000), 2000),
		"a series per point":     `count_values("v", x)`,
		"a long label name":      fmt.Sprintf(`count_values(%q, x)`, strings.Repeat("v", 1<<20)),
		"constant subquery":      "max_over_time(vector(1)[45000s:1ms])",
		"wide subquery":          "max_over_time(sum(x)[30y:1s])",
		"nested subqueries":      "sum(quantile_over_time(0.5, max_over_time(x[1h:1ms])[1h:1ms]))",
		"windows of windows":     "max_over_time(max_over_time(vector(1)[30m:10ms])[5h:10ms])",
		"thousands of captures":  `label_replace(x, "a", "$1", "instance", "` + strings.Repeat("(.*)", 2000) + `")`,
		"replacing in a chain":   strings.Repeat("label_replace(", 100) + "x" + strings.Repeat(`, "a", "$1", "instance", "`+strings.Repeat("(.*)", 100)+`")`, 100),
		"sorting long labels":    `sort_by_label(` + padded("x", 20_000) + `, "a")`,
		"counted repeats":        `x{a=~"` + strings.Repeat("[ab]{1000}", 1000) + `"}`,
		"repeats in a list":      `x{a=~"` + strings.Repeat("a[ab]{1000}|b[bc]{1000}|", 500) + `c"}`,
		"repeats to replace":     `label_replace(x, "a", "", "b", "` + strings.Repeat("[ab]{1000}", 1000) + `")`,
		"thousands of wildcards": `x{a=~"` + strings.Repeat(".*[ab]", 2000) + `"}`,
		"wildcards in a list":    `x{a=~"` + strings.Repeat("a.*b.|b.*c.|", 2000) + `c"}`,
		"repeated wildcards":     `x{a=~"` + strings.Repeat("(.*a){900}", 2) + `"}`,
		"Unicode classes":        `x{a=~"` + strings.Repeat(`\\pL`, 100_000) + `"}`,
		"folded ranges":          `x{a=~"(?i)` + strings.Repeat(`[B-\\x{1E942}]`, 10_000) + `"}`,
	} {
		before := allocated()
		r.Declare(plan.Query{Expr: expr})
		_, err := r.Ask(expr, hour)
		_, invalid := errors.AsType[query.Invalid](err)
		if refused, _ := errors.AsType[*refusal.Error](err); !invalid && !(errors.Is(err, meter.ErrLimit) && refused.Final) {
			t.Errorf("%s: %.300v", name, err)
		}
		if took := allocated() - before; took > 512<<20 {
			t.Errorf("%s took %d MiB", name, took>>20)
		}
	}
}

func TestLargeQueriesOfRealDashboardsAreAnswered(t *testing.T) {
	r := wideHost(t, 20, 240)
	var hosts strings.Builder
	for i := range 40_000 {
		fmt.Fprintf(&hosts, `host-%d\\.depot-%d\\.example\\.com:9100|`, i, i%50)
	}
	list, renamed := `x{instance=~"(`+hosts.String()+`a)"}`, "x"
	for i := range 40 {
		renamed = fmt.Sprintf(`label_replace(%s, "l%d", "$1-$2", "instance", "(.)(.*)")`, renamed, i)
	}
	var pods strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&pods, `shop-%d-.*|`, i)
	}
	if a, err := r.Ask(`x{instance=~"(`+pods.String()+`a.*)"}`, querytest.At(epoch)); err != nil || len(querytest.Flatten(a.Value)) == 0 {
		t.Errorf("a list of prefixes: %.300v", err)
	}
	for _, expr := range []string{
		"sum(" + list + ") / count(" + list + ")", renamed, `x{i=~"[0-9a-f]{1,64}"}`,
		"sum(max_over_time(rate(x[5m])[30d:5m]))", "avg_over_time(sum(x)[30d:1m])", "sum(increase(x[30d]))",
	} {
		r.Declare(plan.Query{Expr: expr})
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			if a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source)); err != nil || len(querytest.Flatten(a.Value)) == 0 {
				t.Errorf("%.100s from %s: %.300v", expr, source, err)
			}
		}
	}
}

// The bound must not take each of many series to be a group, nor each point a value.
func TestAggregatingManyShortLivedSeriesIsWithinTheBudget(t *testing.T) {
	r := wideHost(t, 15_000, 1)
	for _, expr := range []string{`count by (instance) (x) > 0`, `topk(1, x) * 2`, `count_values("v", max_over_time(x[1m]) > bool 5)`} {
		g := engine.Grid{Start: epoch - 5000*60_000, End: epoch, Step: 60_000}
		if strings.HasPrefix(expr, "count_values") {
			g.Start = epoch - 200*60_000
		}
		if _, err := r.Ask(expr, g); err != nil {
			t.Errorf("%s: %v", expr, err)
		}
	}
}

// The engine's count of samples overflows, and it panics whenever that comes out negative.
func TestDeeplyNestedSubqueriesDoNotPanic(t *testing.T) {
	r, refused := wideHost(t, 1, 1000), 0
	for depth := 60; depth < 80; depth++ {
		_, err := r.Ask(strings.Repeat("max_over_time(", depth)+"x"+strings.Repeat("[2m:])", depth), querytest.At(epoch))
		if errors.Is(err, meter.ErrLimit) {
			refused++
		}
	}
	if refused == 0 {
		t.Error("none of these provokes the engine any more")
	}
}

// One series, so that it is not enough to look at the context between series.
func TestALongEvaluationEndsWithItsContext(t *testing.T) {
	r := wideHost(t, 1, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	began := time.Now()
	_, err := r.Engine.Query(ctx, query.Request{Options: query.Defaults(), Grid: engine.Grid{Start: epoch - 10_000, End: epoch, Step: 1},
		Expr: "quantile_over_time(0.5, sin(vector(time()))[3m:1ms])"})
	if took := time.Since(began); err == nil || took > 20*time.Second {
		t.Fatalf("after %s: %v", took, err)
	}
}

// The text alone does not show this one's cost: it depends on how many series a producer has.
func TestAViewThatOverrunsIsDropped(t *testing.T) {
	r, expr := wideHost(t, 2000, 2), "count("+joined(padded("x", 1000), 1000)+")"
	r.Declare(plan.Query{Expr: expr})
	if _, err := r.Ask(expr, querytest.At(epoch), querytest.From(certificate.Summary)); err == nil || !strings.Contains(err.Error(), "given up") {
		t.Fatalf("%.300v", err)
	}
}

// longLabels has a host whose series each have a label of a kilobyte.
func longLabels(t *testing.T, series int) *querytest.Rig {
	all := make([]promql.Series, series)
	for i := range all {
		all[i].Metric = labels.FromStrings("__name__", "x", "i", fmt.Sprint(strings.Repeat("a", 1000), i), "instance", "a")
		all[i].Floats = []promql.FPoint{{T: epoch, F: 1}}
	}
	r := querytest.New(t, 1, epoch)
	r.Push(all...)
	return r
}

// Trying it on all the series would take some minutes, and it matches none.
func TestMatchingARegularExpressionEndsWithItsContext(t *testing.T) {
	r, expr := longLabels(t, 20_000), `x{i=~"`+strings.Repeat(".*[ab]", 290)+`[cd]"}`
	matchers, _ := engine.ParseSelector(expr)
	for name, request := range map[string]func(context.Context) error{
		"a query": func(ctx context.Context) error {
			_, err := r.Engine.Query(ctx, query.Request{Options: query.Defaults(), Grid: querytest.At(epoch), Expr: expr})
			return err
		},
		"explain": func(ctx context.Context) error { _, err := r.Engine.Explain(ctx, plan.Query{Expr: expr}); return err },
		"a look-up": func(ctx context.Context) error {
			_, err := r.Engine.Samples(ctx, matchers, 0, r.Now())
			return err
		},
		"the raw store": func(ctx context.Context) error {
			q, _ := r.Shards[0].Latest().Querier(0, epoch)
			defer q.Close()
			_, _, err := q.LabelNames(ctx, nil, matchers...)
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		began := time.Now()
		if err, took := request(ctx), time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took > time.Minute {
			t.Errorf("%s, after %s: %.200v", name, took, err)
		}
		cancel()
	}
}

func TestMatchingIsChargedAndGoesOnWhereItStopped(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	for host := range 100 {
		r.Push(querytest.Series(t, epoch, time.Second, fmt.Sprintf(`x{instance="%s%d"} 1`, strings.Repeat("a", 200), host))...)
	}
	matchers, _ := engine.ParseSelector(`x{instance=~"` + strings.Repeat(".*[ab]", 100) + `.*[1-5]"}`)
	scope := rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector(matchers)})
	stingy := &meter.Context{Context: t.Context(), Meter: meter.Meter{Limit: meter.Cost{Work: 1}}}
	if err := scope.Fill(stingy, r.Shards[0].Roster()); !errors.Is(err, meter.ErrLimit) {
		t.Errorf("got %v", err)
	}
	if got := scope.Size(r.Shards[0].Roster()).Series; got != 50 {
		t.Errorf("the scope then has %d series, want 50", got)
	}
}

// Its groups grow with its steps, so its states grow by their square, unless its jobs are cut short.
func TestAViewWithNewGroupsAtEveryStepIsFilledInPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // This is about memory. A slow machine must not meet the limit on time.
		r, expr := wideHost(t, 100, 240), `count_values("v", x)`
		before := allocated()
		r.Declare(plan.Query{Expr: expr, Step: 15 * time.Second, Range: time.Hour})
		if took := allocated() - before; took > 600<<20 {
			t.Errorf("it took %d MiB", took>>20)
		}
		var answers []querytest.Numbers
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			a, err := r.Ask(expr, engine.Grid{Start: epoch - 3000_000, End: epoch - 2400_000, Step: 15_000}, querytest.From(source))
			if err != nil {
				t.Fatal(err)
			}
			answers = append(answers, querytest.Flatten(a.Value))
		}
		if len(answers[0]) != 4100 || !maps.Equal(answers[0], answers[1]) {
			t.Errorf("summaries give %d points, and samples %d, or other ones", len(answers[0]), len(answers[1]))
		}
	})
}

func TestARetiredProducersLabelsLeaveMemoryAndCanStillBeRead(t *testing.T) {
	r := longLabels(t, 3000)
	r.Advance(6 * time.Minute)
	r.Retire("a")
	r.Advance(20 * time.Minute)
	r.Checkpoint()
	if inRoster, inStore := r.Shards[0].Roster().Catalog("a").Names().Len(), r.LiveSeries(); inRoster != 0 || inStore != 0 {
		t.Errorf("the roster has %d of its series, and the raw store %d", inRoster, inStore)
	}
	if a, err := r.Ask("x", querytest.At(epoch)); err != nil || len(querytest.Flatten(a.Value)) != 3000 {
		t.Errorf("its samples cannot be read: %v", err)
	}
}
