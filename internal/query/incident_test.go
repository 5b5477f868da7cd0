package query_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// incidentPanels dwell on results that are shown beside withheld ones, or that read other steps or groups than their own.
var incidentPanels = []string{
	`sum by (depot) (rate(requests_total[1m]))`,
	`sum(queue)`,
	`max by (depot, job) (load)`,
	`avg by (code) (queue)`,
	`sum by (depot) (load) - sum by (depot) (load offset 1m)`,
	`sum by (depot) (load) / sum by (depot) (queue @ end())`,
	`sum by (depot) (load) / on () group_left sum(load)`,
	`topk(3, sum by (instance) (load))`,
	`max_over_time(sum by (depot) (load)[1m:15s])`,
	`sum by (depot, instance) (load) > on (depot) group_left avg by (depot) (load)`,
	`min by (depot) (load) or max by (job) (load)`,
	`count by (depot) (load > 0) unless on (depot) count by (depot) (queue{job="db"} > 4)`,
	`load > 5`,
	`sum by (version) (rate(requests_total{job="db"}[1m]) * on (instance) group_left (version) build)`,
	`quantile by (depot) (0.9, queue * 2)`,
	`count(present_over_time(load[30s]))`,
}

// An incident is a mostly tidy fleet, large enough for groups to be shown without some of their hosts.
type incident struct {
	*world
	sent   map[*host]int64 // the time up to which each has
	stalls map[*host]int64 // until when the queue of its first series is stalled
	panels []string
	cuts   []askedPanel
	counts shardCount
}

type askedPanel struct {
	expr     string
	grid     engine.Grid
	coverage float64
	answer   *query.Answer
}

func tidyHost(rng *rand.Rand, n int, after, through int64) (all []promql.Series) {
	phase := rng.Int64N(step)
	add := func(next func(before float64) float64, name string, more ...string) {
		more = append(more, "__name__", name, "instance", fmt.Sprint("h", n), "depot", fmt.Sprint("d", 1+n%2), "job", []string{"api", "api", "db"}[n%3])
		s, value := promql.Series{Metric: labels.FromStrings(more...)}, 0.0
		for t := after + step - phase; t <= through; t += step {
			value = next(value)
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: value})
		}
		all = append(all, s)
	}
	for _, code := range []string{"200", "500"} {
		add(func(before float64) float64 { return before*float64(min(rng.IntN(15), 1)) + rng.Float64()*100 }, "requests_total", "code", code)
		add(func(float64) float64 { return float64(rng.IntN(6)) }, "queue", "code", code)
	}
	add(func(float64) float64 { return rng.NormFloat64() * 10 }, "load")
	add(func(float64) float64 { return 1 }, "build", "version", "1")
	return all
}

func newIncident(t *testing.T, rng *rand.Rand, counts shardCount) *incident {
	w := &incident{world: &world{Rig: querytest.New(t, 2, epoch), rng: rng}, sent: map[*host]int64{}, stalls: map[*host]int64{}, counts: counts}
	w.HoldViews()
	for n := range 44 {
		h := &host{onTime: tidyHost(rng, n, epoch-7*minute, epoch+6*minute), collects: n%7 == 3}
		if n < 2 {
			h.onTime = querytest.RandomHost(rng, fmt.Sprint("h", n), epoch-7*minute, epoch+6*minute)
		}
		h.saved = take(h.onTime, func(int64) bool { return false })
		w.hosts = append(w.hosts, h)
		w.sendUpTo(h, w.Now())
	}
	var declared []plan.Query
	for len(w.panels) < 10 {
		expr := incidentPanels[rng.IntN(len(incidentPanels))]
		if rng.IntN(3) == 0 {
			expr = querytest.RandomExpr(rng, 1+rng.IntN(2))
		}
		if _, err := engine.Parse(expr); err != nil {
			continue
		}
		w.panels = append(w.panels, expr)
		if rng.IntN(2) > 0 {
			declared = append(declared, plan.Query{Expr: expr, Step: millis(step), Range: 5 * time.Minute})
		}
	}
	w.Declare(declared...)
	return w
}

// disturb darkens a host or a depot, or changes the past.
func (w *incident) disturb(t *testing.T) {
	n := w.rng.IntN(len(w.hosts))
	h, until := w.hosts[n], w.Now()+step*int64(1+w.rng.IntN(6))
	switch w.rng.IntN(24) {
	case 0, 1, 2:
		h.silentUntil = until
	case 3:
		for i := n % 2; i < len(w.hosts); i += 2 {
			w.hosts[i].silentUntil = until + w.rng.Int64N(step/3)
		}
	case 4, 5, 6:
		late := take(h.saved, func(int64) bool { return false })
		i := w.rng.IntN(len(late))
		saved := h.saved[i].Floats
		if at := len(saved) - 2 - w.rng.IntN(8); at >= 0 && saved[at+1].T-saved[at].T == step {
			late[i].Floats = []promql.FPoint{{T: saved[at].T + 1 + w.rng.Int64N(step-1), F: w.rng.Float64() * 50}}
			w.send(h, w.Push, late)
		}
	case 7:
		if w.rng.IntN(3) == 0 {
			span := batch.Span{From: w.Now() - 2*minute, To: w.Now() - minute}
			w.Delete(fmt.Sprintf(`{instance="h%d"}`, n), span)
			take(h.saved, func(at int64) bool { return span.From < at && at <= span.To })
			w.cuts = nil
		}
	case 8:
		if w.rng.IntN(3) == 0 {
			w.Restart()
			w.Backfill()
			w.cuts = nil
		}
	case 9, 10:
		w.stalls[h] = until + step*w.rng.Int64N(8)
	case 11:
		w.Checkpoint()
	}
}

// sendSome has each host that is not dark send what is due, or only the next part of a backlog.
func (w *incident) sendSome() {
	for _, h := range w.hosts {
		if h.silentUntil <= w.Now() {
			w.sendUpTo(h, min(w.Now(), w.sent[h]+step*[]int64{1, 2, 4, 10}[w.rng.IntN(4)]))
		}
	}
}

// sendUpTo has a collector send all that is due, since it seals the present.
func (w *incident) sendUpTo(h *host, through int64) {
	way := w.Push
	if h.collects {
		way, through = w.Collect, w.Now()
	}
	due := func(at int64) bool { return at <= through }
	first := take(h.onTime[:1], func(at int64) bool { return due(at) && (h.collects || w.stalls[h] <= w.Now()) })
	w.send(h, way, append(first, take(h.onTime[1:], due)...))
	w.sent[h] = through
}

func (w *incident) ask(p askedPanel, more ...querytest.Option) (*query.Answer, error) {
	return w.Ask(p.expr, p.grid, append(more, querytest.MinCoverage(p.coverage), func(r *query.Request) { r.MaxError = 0 })...)
}

// refresh holds a panel to raw samples at its cut, and those to all that was saved.
func (w *incident) refresh(t *testing.T, expr string) {
	end := w.Now() / step * step
	p := askedPanel{expr: expr, grid: engine.Grid{Start: end - 3*minute, End: end, Step: step}, coverage: []float64{0, 0.5, 0.9, 0.9}[w.rng.IntN(4)]}
	if w.rng.IntN(5) == 0 {
		p.grid = querytest.At(end - step*w.rng.Int64N(3))
	}
	got, err := w.ask(p, asJSON)
	if _, refused := errors.AsType[*refusal.Error](err); refused {
		w.counts[fmt.Sprint("refused as ", got.Certificate.Refused)]++
		return
	} else if err != nil {
		if _, again := w.ask(p, asJSON, querytest.From(certificate.Exact)); again == nil {
			t.Fatalf("%s on %+v fails, but not from raw samples: %v", expr, p.grid, err)
		}
		return
	}
	p.answer = got
	w.counts[fmt.Sprint("from ", got.Certificate.Source, ", named ", got.Certificate.Producers.AbsentCount > 0, ", withheld ", got.Certificate.WithheldCount > 0)]++
	for _, a := range got.Certificate.Producers.Absent {
		w.counts["named as "+a.State]++
	}
	w.repeat(t, p, certificate.Exact)
	w.cuts = append(w.cuts, p)
	if p.coverage > 0 {
		return
	}
	raw, err := w.ask(p, querytest.From(certificate.Exact), func(r *query.Request) { r.Cut = got.Certificate.Cut })
	if err != nil {
		return
	}
	watermark, g := int64(math.Round(raw.Certificate.Watermark*1000)), p.grid
	if g.End > watermark { // The query's own end() then differs.
		return
	}
	parsed, _ := engine.Parse(expr)
	all, _, err := engine.Eval(t.Context(), parsed, g, engine.Input{Raw: engine.Memory(w.saved(watermark))})
	have, want := querytest.Flatten(raw.Value), querytest.Flatten(all)
	w.counts["held to the engine"]++
	if places := have.Differences(want, 0); err == nil && len(places) > 0 {
		t.Fatalf("at %d, %s on %+v: %s", w.Now()-epoch, expr, g, have.Describe(want, places[0]))
	}
}

func (w *incident) repeat(t *testing.T, p askedPanel, source certificate.Source) {
	first := p.answer.Certificate
	again, err := w.ask(p, asJSON, querytest.From(source), func(r *query.Request) { r.Cut = first.Cut })
	about := fmt.Sprintf("at %d, %s on %+v with min_coverage %g, from %s and then %s", w.Now()-epoch, p.expr, p.grid, p.coverage, first.Source, again.Certificate.Source)
	if _, refused := errors.AsType[*refusal.Error](err); err != nil && !refused { // Two series may clash over a range, though at no single step.
		return
	} else if err != nil {
		t.Fatalf("%s: %v", about, err)
	}
	if !slices.Equal(sortedSeries(t, again.Data), sortedSeries(t, p.answer.Data)) {
		t.Fatalf("%s:\n%s\n%s", about, p.answer.Data, again.Data)
	} else if !reflect.DeepEqual(first.Withheld, again.Certificate.Withheld) {
		t.Fatalf("%s: withheld are\n%v\n%v", about, first.Withheld, again.Certificate.Withheld)
	}
}

// sortedSeries is for an answer's data, since an instant vector has no order.
func sortedSeries(t *testing.T, data []byte) (all []string) {
	var decoded struct{ Result []json.RawMessage }
	if err := json.Unmarshal(data, &decoded); err != nil {
		t.Fatal(err)
	}
	for _, series := range decoded.Result {
		all = append(all, string(series))
	}
	slices.Sort(all)
	return all
}

// Hosts and depots go dark, flap and drain slowly, beside late samples, deletions and restarts. The writers are often behind.
func TestPanelsAgreeWithRawSamplesThroughAnIncident(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		w := newIncident(t, rng, counts)
		for w.Now() < epoch+4*minute {
			w.Advance(4 * time.Second)
			w.disturb(t)
			w.sendSome()
			if rng.IntN(2) == 0 {
				w.Backfill()
				w.disturb(t)
				w.sendSome()
			}
			for range 3 {
				w.refresh(t, w.panels[rng.IntN(len(w.panels))])
			}
			if len(w.cuts) > 0 {
				w.repeat(t, w.cuts[rng.IntN(len(w.cuts))], certificate.Auto)
			}
		}
	})
}
