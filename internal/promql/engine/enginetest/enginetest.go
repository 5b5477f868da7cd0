// Package enginetest runs Prometheus's own PromQL test suite against another way of answering
// queries.
//
// The suite expects two features that a default Prometheus, and Vouch, have off: delayed removal of
// metric names, and start timestamps. Cases whose answer depends on them are in the files listed in
// featureFiles. For such a case, the answer must equal that of Prometheus with both features off.
package enginetest

import (
	"context"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
)

var featureFiles = []string{
	"name_label_dropping.test", // delayed name removal
	"histograms.test",          // the same: only with it do annotations name the metric
	"native_histograms.test",   // likewise
	"start_timestamps.test",    // start timestamps
}

// The suite expects 0 here, and says in a comment that the value which we give would be the correct one.
const inexact, exactly = "avg_over_time(metric11[1m]", "-44.848083237000004"

// A Func answers a query over raw samples.
type Func func(ctx context.Context, raw storage.Queryable, expr string, g engine.Grid) (parser.Value, annotations.Annotations, error)

// RunSuite runs each file of the suite against f, as a subtest.
func RunSuite(t *testing.T, f Func) {
	s := &suite{T: t, f: f, plain: Stock(t), featured: funcOf(promqltest.NewTestEngine(t, false, 0, maxSamples))}
	promqltest.RunBuiltinTests(s, s)
}

const maxSamples = 50_000_000

// Stock returns Prometheus's engine with its default features, as an oracle.
func Stock(t testing.TB) Func {
	return funcOf(promqltest.NewTestEngineWithOpts(t, promql.EngineOpts{
		MaxSamples:               maxSamples,
		Timeout:                  time.Minute,
		NoStepSubqueryIntervalFn: func(int64) int64 { return engine.SubqueryStep.Milliseconds() },
		EnableAtModifier:         true,
		EnableNegativeOffset:     true,
		Parser:                   parser.NewParser(promqltest.TestParserOpts),
	}))
}

func funcOf(e *promql.Engine) Func {
	return func(ctx context.Context, raw storage.Queryable, expr string, g engine.Grid) (_ parser.Value, _ annotations.Annotations, err error) {
		var q promql.Query
		if g.Step == 0 {
			q, err = e.NewInstantQuery(ctx, raw, nil, expr, time.UnixMilli(g.Start))
		} else {
			q, err = e.NewRangeQuery(ctx, raw, nil, expr, time.UnixMilli(g.Start), time.UnixMilli(g.End), time.Duration(g.Step)*time.Millisecond)
		}
		if err != nil {
			return nil, nil, err
		}
		r := q.Exec(ctx)
		return r.Value, r.Warnings, r.Err
	}
}

// Describe returns f's answer as text to compare. The order of series is not part of it.
func (f Func) Describe(ctx context.Context, raw storage.Queryable, expr string, g engine.Grid) string {
	v, annos, err := f(ctx, raw, expr, g)
	if err != nil {
		return "error: " + err.Error()
	}
	warnings, infos := annos.AsStrings(expr, 0, 0)
	lines := slices.Concat(warnings, infos)
	if vector, ok := v.(promql.Vector); ok {
		for _, sample := range vector {
			lines = append(lines, sample.String())
		}
	} else {
		lines = append(lines, v.String())
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

// suite is both the engine under test and the runner, through which it learns the current file.
type suite struct {
	*testing.T
	f, plain, featured Func
	file               string
}

func (s *suite) Run(name string, test func(*testing.T)) bool {
	s.file = path.Base(name)
	return s.T.Run(name, test)
}

func (s *suite) NewInstantQuery(_ context.Context, raw storage.Queryable, _ promql.QueryOpts, expr string, at time.Time) (promql.Query, error) {
	return &query{suite: s, raw: raw, expr: expr, grid: engine.Grid{Start: at.UnixMilli(), End: at.UnixMilli()}}, nil
}

func (s *suite) NewRangeQuery(_ context.Context, raw storage.Queryable, _ promql.QueryOpts, expr string, start, end time.Time, step time.Duration) (promql.Query, error) {
	return &query{suite: s, raw: raw, expr: expr, grid: engine.Grid{Start: start.UnixMilli(), End: end.UnixMilli(), Step: step.Milliseconds()}}, nil
}

type query struct {
	promql.Query // The suite calls only Exec and Close.

	suite *suite
	raw   storage.Queryable
	expr  string
	grid  engine.Grid
}

func (*query) Close() {}

func (q *query) Exec(ctx context.Context) *promql.Result {
	s := q.suite
	answer := q.suite.f
	if slices.Contains(featureFiles, s.file) {
		describe := func(f Func) string { return f.Describe(ctx, q.raw, q.expr, q.grid) }
		if want := describe(s.plain); want != describe(s.featured) {
			if got := describe(s.f); got != want {
				s.Errorf("%s: %s on %+v:\n%s\nPrometheus with default features gives:\n%s", s.file, q.expr, q.grid, got, want)
			}
			answer = s.featured
			s.Logf("%s: depends on a feature that is off: %s", s.file, q.expr)
		}
	}
	if strings.HasPrefix(q.expr, inexact) && strings.Contains(answer.Describe(ctx, q.raw, q.expr, q.grid), exactly) {
		answer = s.plain
	}
	v, annos, err := answer(ctx, q.raw, q.expr, q.grid)
	return &promql.Result{Value: v, Warnings: annos, Err: err}
}
