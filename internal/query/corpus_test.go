package query_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

type corpusQuery struct {
	Expr, Kind  string
	Step, Range string
	Instant     bool
}

// readCorpus reads the file that VOUCH_CORPUS names: real panels and rules, one JSON object a line.
func readCorpus(t *testing.T) (all []corpusQuery) {
	path := os.Getenv("VOUCH_CORPUS")
	if path == "" {
		t.Skip("set VOUCH_CORPUS to a queries.jsonl")
	}
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for d := json.NewDecoder(bufio.NewReader(f)); d.More(); {
		var q corpusQuery
		if err := d.Decode(&q); err != nil {
			t.Fatal(err)
		}
		all = append(all, q)
	}
	return all
}

func (q corpusQuery) planned() plan.Query {
	step, _ := model.ParseDuration(q.Step)
	span, _ := model.ParseDuration(q.Range)
	if q.Instant {
		return plan.Query{Expr: q.Expr}
	}
	return plan.Query{Expr: q.Expr, Step: time.Duration(step), Range: time.Duration(span)}
}

func TestCorpusIsExplainedAsSummary(t *testing.T) {
	rig, counts := querytest.New(t, 1, epoch), shardCount{}
	for _, q := range readCorpus(t) {
		x, _ := rig.Engine.Explain(t.Context(), q.planned())
		for _, kind := range []string{q.Kind, "all"} {
			counts[kind]++
			counts[kind+" "+x.Source]++
		}
		if x.Source != string(certificate.Summary) {
			counts["because "+x.Reason]++
		}
	}
	counts.log(t)
	for kind, least := range map[string]float64{"all": 0.93, "panel": 0.9, "alert": 0.9} {
		if share := float64(counts[kind+" summary"]) / float64(counts[kind]); !(share >= least) {
			t.Errorf("%s: a share of %.3f is summary, want %g", kind, share, least)
		}
	}
}

func TestCorpusKeepsItsViewsOnTheWire(t *testing.T) {
	var queries []plan.Query
	for _, q := range readCorpus(t) {
		queries = append(queries, q.planned())
	}
	querytest.CheckWire(t, queries)
}

// Explain must be true: on series made for it, each query is answered from summaries, like Prometheus.
func TestCorpusIsAnsweredFromSummaries(t *testing.T) {
	var mu sync.Mutex
	counts, corpus := shardCount{}, readCorpus(t)
	t.Run("from", func(t *testing.T) {
		for first := 0; first < len(corpus); first += 100 {
			t.Run(fmt.Sprint(first), func(t *testing.T) {
				t.Parallel()
				stock := enginetest.Stock(t)
				for _, q := range corpus[first:min(first+100, len(corpus))] {
					outcome := checkCorpusQuery(t, stock, q)
					mu.Lock()
					counts[outcome]++
					counts[outcome+": "+q.Kind]++
					mu.Unlock()
				}
			})
		}
	})
	counts.log(t)
	if counts[fromSummaries] < len(corpus)*3/4 {
		t.Error("too many answers were empty to show anything")
	}
}

func checkCorpusQuery(t *testing.T, stock enginetest.Func, q corpusQuery) (outcome string) {
	expr, err := engine.Parse(q.Expr)
	if err != nil {
		return "invalid"
	}
	every := cmp.Or(q.planned().Step, plan.BaseStep).Milliseconds()
	end := epoch - epoch%every
	grids := []engine.Grid{{Start: end - 2*every, End: end, Step: every}, querytest.At(end)}
	// Thresholds and joins want different values and labels, so try until the answer has points.
	var series, valid []promql.Series
	for attempt := range 60 {
		series = seriesFor(expr, grids[0], uint64(attempt))
		if v, annos, err := stock(t.Context(), engine.Memory(series), q.Expr, grids[0]); err == nil {
			if warnings, _ := annos.CountWarningsAndInfo(); warnings == 0 {
				valid = series
				if hasNumber(querytest.Flatten(v)) {
					break
				}
			}
		}
	}

	rig := querytest.New(t, 2, end)
	defer rig.Close()
	rig.Limits.Late = 1000 * 24 * time.Hour
	rig.Jump(end + 1)
	rig.Push(valid...)
	sayNothingMoreComes(rig, valid) // Some are days old.
	declared := plan.Query{Expr: q.Expr, Step: millis(every), Range: millis(2 * every)}
	rig.Declare(declared)
	explained, _ := rig.Engine.Explain(t.Context(), declared)
	source := certificate.Source(explained.Source)
	outcome = "from summaries, empty"
	for _, g := range grids {
		a, err := rig.Ask(q.Expr, g, querytest.From(source), func(r *query.Request) { r.MaxError = 0.05 })
		v, _, wantErr := stock(t.Context(), engine.Memory(valid), q.Expr, g)
		if err != nil || wantErr != nil {
			t.Errorf("%s on %+v: got %v, want %v", q.Expr, g, err, wantErr)
			return "failed"
		}
		got, want := querytest.Flatten(a.Value), querytest.Flatten(v)
		// Prometheus's own sums are not correctly rounded.
		if places := got.Differences(want, 1e-9+a.Certificate.Error.Bound); len(places) > 0 {
			t.Errorf("%s on %+v: %s", q.Expr, g, got.Describe(want, places[0]))
			return "failed"
		}
		if hasNumber(want) {
			outcome = fromSummaries
		}
	}
	if source == certificate.Exact {
		return "from raw samples, as explained"
	}
	return outcome
}

func hasNumber(n querytest.Numbers) bool {
	for _, v := range n {
		if !math.IsNaN(v) {
			return true
		}
	}
	return false
}
