package query_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/log/shardlog"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/control"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/mirror/mirrortest"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
)

// A memoryLog holds the control stream, since the real log's sockets would stop simulated time.
type memoryLog struct {
	mu      sync.Mutex
	entries []shardlog.Entry
}

func (l *memoryLog) Append(_ context.Context, _ string, data []byte) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, shardlog.Entry{Position: uint64(len(l.entries) + 1), Data: data})
	return uint64(len(l.entries)), nil
}

func (l *memoryLog) Read(ctx context.Context, _ string, from uint64) ([]shardlog.Entry, error) {
	time.Sleep(100 * time.Millisecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries[from-1:]), ctx.Err()
}

func (l *memoryLog) First(context.Context, string) (uint64, error) { return 1, nil }
func (l *memoryLog) Trim(context.Context, string, uint64) error    { return nil }

// A learner is a rig whose plan is the one that control learns, on the clock of a synctest bubble.
type learner struct {
	*querytest.Rig
	control *control.Control
	applied *plan.Plan
	series  []promql.Series // past and future
}

func newLearner(t *testing.T) *learner { return newLearnerAfter(t, 0) }

func newLearnerAfter(t *testing.T, learnAfter time.Duration) *learner {
	logger, now := slog.New(slog.DiscardHandler), time.Now().UnixMilli()
	var l *learner
	c := control.New(control.Config{
		Log: new(memoryLog), ProducerLabel: querytest.Label, OnPlan: func(*plan.Plan) {}, Logger: logger, LearnAfter: learnAfter,
		OverBudget: func(ctx context.Context) (func(plan.ID) string, error) { return l.Engine.OverBudget(ctx) },
	})
	var running sync.WaitGroup
	running.Go(func() { c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	l = &learner{Rig: querytest.New(t, 2, now), control: c, series: requests(t, 0, 40, now-3600_000, 400)}
	l.Engine = query.New(query.Config{
		Summarize:     l.ServeReaders,
		Held:          mirrortest.Holders(func(i int) *shard.Shard { return l.Shards[i] }).Read,
		ProducerLabel: querytest.Label, Plan: c.Plan, Saw: c.Saw, WhyDropped: c.WhyDropped, Budget: exact.NewBudget(exact.Config{}),
		Shards: func(context.Context) ([]shard.Reader, error) { return l.Readers(), nil },
	})
	l.Push(querytest.Between(l.series, 0, now)...)
	return l
}

// wait lets a dashboard's refresh interval pass, which is never quite the same.
func (l *learner) wait() {
	before := l.Now()
	time.Sleep(30*time.Second + 137*time.Millisecond)
	synctest.Wait()
	l.Jump(time.Now().UnixMilli())
	l.Push(querytest.Between(l.series, before, l.Now())...)
	if p := l.control.Plan(); p != l.applied {
		for _, s := range l.Shards {
			s.Summaries().SetPlan(p)
		}
		l.applied = p
	}
	l.Backfill()
}

// A panel asks as Grafana does.
type panel struct {
	expr             string
	span, step, zone time.Duration // no span for an instant
	options          []querytest.Option
	error            certificate.ErrorKind // of its summaries, if they have any
}

func (p panel) grid(now int64) engine.Grid {
	if p.span == 0 {
		return querytest.At(now)
	}
	step, zone := p.step.Milliseconds(), p.zone.Milliseconds()
	align := func(t int64) int64 { return partial.Floor(t+zone, step) - zone }
	return engine.Grid{Start: align(now - p.span.Milliseconds()), End: align(now), Step: step}
}

// refresh checks a panel's answer against raw samples, and reports whether it came from summaries.
func (l *learner) refresh(t *testing.T, p panel) bool {
	t.Helper()
	g := p.grid(l.Now())
	a, err := l.Ask(p.expr, g, p.options...)
	if err != nil {
		t.Fatalf("%.100s: %v", p.expr, err)
	}
	c := a.Certificate
	want, _ := answerFrom(t, l.Rig, certificate.Exact, p.expr, g, func(r *query.Request) { r.Cut = c.Cut })
	if got := querytest.Flatten(a.Value); len(want) == 0 || c.Error.Kind != certificate.Rank && got.Differences(want, c.Error.Bound) != nil {
		t.Fatalf("%.100s is %v, want %v", p.expr, got, want)
	}
	if c.Source == certificate.Summary && c.Error.Kind != cmp.Or(p.error, certificate.None) {
		t.Fatalf("%.100s has the error %+v", p.expr, c.Error)
	}
	return c.Source == certificate.Summary
}

// watch shows a dashboard for a while. After grace, all its answers must come from summaries.
func (l *learner) watch(t *testing.T, lasts, grace time.Duration, panels map[string]panel) {
	t.Helper()
	for opened := time.Now(); time.Since(opened) <= lasts; l.wait() {
		for _, name := range slices.Sorted(maps.Keys(panels)) {
			if !l.refresh(t, panels[name]) && time.Since(opened) >= grace {
				t.Errorf("%s is not from summaries after %s", name, time.Since(opened))
			}
		}
	}
}

// inTime is the last refresh before the two minutes that learning may take.
const inTime = 90 * time.Second

func TestWhatGrafanaSendsIsLearnedAndLaterDropped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLearner(t)
		rate := func(by, interval string) string {
			return fmt.Sprintf("sum by (%s) (rate(requests_total[%s]))", by, interval)
		}
		l.watch(t, 3*time.Minute, inTime, map[string]panel{
			"a step of 15 s":         {expr: rate("code", "1m0s"), span: 15 * time.Minute, step: 15 * time.Second},
			"a step of 20 s":         {expr: rate("code", "1m0s"), span: 6 * time.Hour, step: 20 * time.Second},
			"an instant":             {expr: rate("depot", "1m0s")},
			"an instant beside 20 s": {expr: rate("code", "1m0s")},
			"Nepal's hours":          {expr: rate("depot", "1h0m15s"), span: 30 * 24 * time.Hour, step: time.Hour, zone: 5*time.Hour + 45*time.Minute},
			"India's 20 minutes":     {expr: rate("code", "20m15s"), span: 7 * 24 * time.Hour, step: 20 * time.Minute, zone: 5*time.Hour + 30*time.Minute},
		})
		zoomed := map[string]panel{
			"zoomed out":     {expr: rate("code", "1m15s"), span: 24 * time.Hour, step: time.Minute},
			"a longer range": {expr: rate("code", "1m0s"), span: time.Hour, step: 15 * time.Second},
			"an instant":     {expr: rate("code", "1m15s")},
		}
		l.watch(t, 15*time.Minute, inTime, zoomed)
		if n := len(l.control.Plan().Entries); n != len(zoomed) {
			t.Errorf("the plan has %d views for %d panels", n, len(zoomed))
		}
		l.watch(t, 13*time.Minute, 0, nil)
		if r, _ := l.Engine.Rollout(t.Context()); r.Views != 0 || r.Bytes != 0 {
			t.Errorf("with nobody asking, the plan is %+v", r)
		}
	})
}

func TestThePlanStandsStillUntilAPanelHasLasted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLearnerAfter(t, control.DefaultLearnAfter)
		panels := map[string]panel{
			"a graph":       {expr: `sum by (code) (rate(requests_total[1m]))`, span: 15 * time.Minute, step: 20 * time.Second},
			"an instant":    {expr: `sum by (depot) (rate(requests_total[1m]))`},
			"all of a list": {expr: "max(requests_total{instance=~" + hostList(0, 40) + "})", span: 10 * time.Minute, step: 15 * time.Second},
			"most of one":   {expr: "min(requests_total{instance=~" + hostList(2, 40) + "})", span: 10 * time.Minute, step: 15 * time.Second},
			"a threshold":   {expr: `quantile(0.9, requests_total ^ 0 * 5) >= 5`},
		}
		l.watch(t, control.DefaultLearnAfter-time.Minute, time.Second, panels)
		if p := l.control.Plan(); p.Version != 0 {
			t.Errorf("the plan is at version %d", p.Version)
		}
		l.watch(t, 2*time.Minute, 0, panels)
		if n := len(l.control.Plan().Entries); n < len(panels) {
			t.Errorf("the plan has %d views for %d panels", n, len(panels))
		}
	})
}

func TestVariantsAreLearned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLearner(t)
		with := func(o ...querytest.Option) []querytest.Option { return o }
		panels := map[string]panel{
			"bins":            {expr: `quantile(0.9, requests_total)`, error: certificate.Relative},
			"no error":        {expr: `quantile(0.9, rate(requests_total[1m]))`, options: with(exactValues)},
			"a zero crossing": {expr: `quantile(0.9, requests_total ^ 0 * 7) - 7`},
			"a threshold":     {expr: `quantile(0.9, requests_total ^ 0 * 5) >= 5`},
			"ranks":           {expr: `quantile(0.5, requests_total + 1)`, options: with(byRank)},
			"distinct":        {expr: `count(count by (depot) (requests_total))`, options: with(confidence(0.9))},
		}
		l.watch(t, 2*time.Minute+inTime, 2*time.Minute, panels)
		learned := map[plan.Variant]int{}
		for _, q := range l.control.Plan().QueriesSince(nil) {
			learned[q.Variant]++
		}
		if want := map[plan.Variant]int{{}: 3, {Exact: true}: 3, {Ranks: true}: 1, {Estimates: true}: 1}; !maps.Equal(learned, want) {
			t.Errorf("learned %v, want %v", learned, want)
		}
	})
}

func TestChangingListsDoNotChangeThePlan(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLearner(t)
		dashboard := func(from, to int) map[string]panel {
			expr := fmt.Sprintf("sum by (code) (rate(requests_total{instance=~%s}[1m0s]))", hostList(from, to))
			return map[string]panel{fmt.Sprint("hosts ", from, " to ", to): {expr: expr, span: 10 * time.Minute, step: 15 * time.Second}}
		}
		steady := func(lists ...[2]int) {
			t.Helper()
			version := l.control.Plan().Version
			for _, hosts := range lists {
				l.watch(t, 31*time.Second, 0, dashboard(hosts[0], hosts[1]))
			}
			if p := l.control.Plan(); p.Version != version {
				t.Errorf("the plan went from version %d to %d", version, p.Version)
			}
		}
		l.watch(t, 2*time.Minute, inTime, dashboard(0, 8000)) // 260 kB
		steady([2]int{0, 8001}, [2]int{0, 40})
		l.watch(t, 2*time.Minute, inTime, dashboard(3, 9)) // A choice of six.
		steady([2]int{4, 6}, [2]int{5, 9})
		l.watch(t, 2*time.Minute, inTime, dashboard(1, 8000)) // "All", with a host missing.
		steady([2]int{2, 8000}, [2]int{0, 35})
		for _, e := range l.control.Plan().Entries {
			if len(e.Text) > 100 {
				t.Errorf("collectors are sent %.200s", e.Text)
			}
		}
	})
}

func TestAQuestionAboutThePastIsLearnedOrToldThatItWillNotBe(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLearner(t)
		then := partial.Floor(l.Now()-40*60_000, 60_000)
		f := func(expr string, g engine.Grid, want string) {
			t.Helper()
			var err error
			for range 3 {
				_, err = l.Ask(expr, g, querytest.From(certificate.Summary))
				l.wait()
			}
			if got := fmt.Sprint(err); !strings.Contains(got, want) || strings.Contains(got, "keep asking") {
				t.Errorf("%s: %v, want %s", expr, err, want)
			}
		}
		f("sum(requests_total)", engine.Grid{Start: then - 600_000, End: then, Step: 15_000}, "<nil>")
		f("max(requests_total)", querytest.At(then), "<nil>")
		f("min(requests_total)", querytest.At(then+1), "not a multiple")
		f("count(requests_total)", querytest.At(then-10*24*3600_000), "<nil>")
		f("min(requests_total) #"+strings.Repeat("y", plan.MaxLearned), querytest.At(then), "longer than")
	})
}

func TestALearnedQueryThatFailsIsDroppedAndLeavesCollectors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := newLearner(t)
		var err error
		for range 4 {
			_, err = l.Ask(`sum(requests_total / on (instance) requests_total)`, querytest.At(l.Now()), querytest.From(certificate.Summary))
			l.wait()
		}
		if !strings.Contains(fmt.Sprint(err), "it was dropped from the plan: evaluating it fails") {
			t.Error(err)
		}
		for _, s := range l.Shards {
			if _, sent := s.Summaries().ViewsFor([]labels.Labels{l.series[0].Metric}); len(sent) > 0 {
				t.Error("collectors are still told to evaluate it")
			}
		}
	})
}

func TestALearnedQueryIsDroppedByItsCostOrByAnOperator(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, budget := newLearner(t), slabs.DefaultBudget()
		budget.ProducerSamples = 1000
		for _, s := range l.Shards {
			s.Summaries().SetBudget(budget)
		}
		const cheap, costly = "sum(requests_total)", "sum(deriv(requests_total[30d]))"
		ask := func(expr string) string {
			var err error
			for range 4 {
				_, err = l.Ask(expr, querytest.At(l.Now()), querytest.From(certificate.Summary))
				l.wait()
			}
			return fmt.Sprint(err)
		}
		if got := ask(costly) + ask(cheap); !strings.Contains(got, "it was dropped from the plan: producer") || !strings.HasSuffix(got, "<nil>") {
			t.Fatal(got)
		}
		listed := l.control.Learned()
		if len(listed) != 2 || listed[0].Status != control.Dropped || listed[1].Query.Expr != cheap {
			t.Fatalf("%+v", listed)
		}
		if _, err := l.control.Drop(t.Context(), listed[1].ID); err != nil {
			t.Fatal(err)
		}
		if got := ask(cheap); !strings.Contains(got, "an operator dropped it") || len(l.control.Plan().Entries) != 0 {
			t.Fatalf("%s, with %d views", got, len(l.control.Plan().Entries))
		}
	})
}
