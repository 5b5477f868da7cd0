package recording

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/wire/batch"
)

const (
	second = 1000
	day    = 24 * 3600 * second
	now    = 20_000 * day
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func bookOf(earlier *rulebook.Book, rules ...pinned.Definition) *rulebook.Book {
	return rulebook.New(rulebook.Contents{Rules: rules, Edited: now, Volatile: func([]*labels.Matcher) bool { return false }}, earlier)
}

func define(name, expr string, pairs ...string) pinned.Definition {
	return pinned.Definition{Name: name, Expr: expr, Interval: 15 * second, Labels: labels.FromStrings(pairs...)}
}

// A server has rules that read only the time and each other. It counts the steps that it evaluates.
type server struct {
	book     *rulebook.Book
	cache    *Cache
	deadline time.Time
	steps    atomic.Int64

	position uint64 // of the last revision, which was this:
	added    int64
	deleted  batch.Span
}

func newServer(limit int64, rules ...pinned.Definition) *server {
	return &server{book: bookOf(nil, rules...), cache: NewCache(limit), deadline: time.Now().Add(time.Hour)}
}

// A request is a Source.
type request struct {
	*server
	session *Session
}

func (r request) Newest() []uint64 { return []uint64{r.position} }
func (request) Earliest() int64    { return 0 }

func (r request) Revised(_ *rulebook.Rule, after []uint64) (int64, batch.Span) {
	if after[0] == r.position {
		return tile.Forever, batch.Span{}
	}
	return r.added, r.deleted
}

func (request) Imported(context.Context, *rulebook.Rule, tile.Span) ([]Imported, error) {
	return nil, nil
}

func (request) Saved(context.Context, *rulebook.Rule, string, engine.Grid) (promql.Matrix, error) {
	return nil, nil
}

func (request) Judge(context.Context, *rulebook.Rule, engine.Grid, Lens) (*Evidence, error) {
	return new(Evidence), nil
}

func (r request) Evaluate(ctx context.Context, rule *rulebook.Rule, g engine.Grid, _ Lens) (*Result, error) {
	r.steps.Add(int64(g.Len()))
	value, err := r.evaluate(ctx, rule.Query, rule, g, false)
	return &Result{Series: engine.ToMatrix(value)}, err
}

func (r request) evaluate(ctx context.Context, q *rulebook.Query, reader *rulebook.Rule, g engine.Grid, allPoints bool) (parser.Value, error) {
	v := must(r.session.Open(ctx, q, reader, q.Expr, g, Lens{}, true))
	if err := v.Fill(ctx, allPoints); err != nil {
		return nil, err
	}
	value, _, err := v.Evaluate(ctx, q.Expr, g, engine.Input{Raw: engine.Memory(nil)})
	if v.LackedPoints() {
		return r.evaluate(ctx, q, reader, g, true)
	}
	return value, err
}

func (s *server) ask(expr string, g engine.Grid) (parser.Value, error) {
	r := request{s, &Session{State: new(State), Cache: s.cache, Cut: []uint64{s.position}, Watermark: g.End, Deadline: s.deadline, Charge: func(int64) error { return nil }}}
	r.session.Source = r
	return r.evaluate(context.Background(), s.book.Bind(must(engine.Parse(expr))), nil, g, false)
}

// cost returns how many steps an answer takes to be evaluated. It asks until it is no longer told to.
func (s *server) cost(expr string, g engine.Grid) (steps int64, _ string) {
	before := s.steps.Load()
	value, err := s.ask(expr, g)
	for tries := 0; errors.Is(err, ErrFilling) && tries < 1000; tries++ {
		value, err = s.ask(expr, g)
	}
	return s.steps.Load() - before, must(value, err).String()
}

func at(t int64) engine.Grid { return engine.Grid{Start: t, End: t} }

// slos returns a short rule and a long one for each.
func slos(count int, window string) (all []pinned.Definition) {
	for i := range count {
		all = append(all,
			define("short", fmt.Sprintf("vector(time() %% %d / 7) > 3", 1000+i), "slo", fmt.Sprint(i)),
			define("long", fmt.Sprintf(`sum_over_time(short{slo="%d"}[%s]) / count_over_time(short{slo="%[1]d"}[%[2]s])`, i, window), "slo", fmt.Sprint(i)))
	}
	return all
}

func TestEachStepIsEvaluatedOnceAndOnlyIfItIsRead(t *testing.T) {
	s := newServer(1<<30, slos(3, "1d")...)
	f := func(expr string, g engine.Grid, want int64) {
		t.Helper()
		if got, _ := s.cost(expr, g); got != want {
			t.Errorf("%s on %v takes %d steps, want %d", expr, g, got, want)
		}
	}
	f(`short{slo="0"}`, engine.Grid{Start: now - 40*day, End: now - 10*day, Step: day}, 31)
	f(`short{slo="0"}`, engine.Grid{Start: now - 90*day, End: now - 60*day, Step: day + 7*second}, 30)
	f(`long{slo="0"}`, at(now), 1+5760)
	f(`long`, at(now+14*second), 2*(1+5760))
	f(`long`, at(now+15*second), 3*2)
	f(`max_over_time(short[1d])`, at(now), 0)
	s.book = bookOf(s.book, slos(4, "1d")...)
	f(`long`, at(now+15*second), 1+5760)

	s.position, s.added = 1, now-60*second
	f(`long{slo="0"}`, at(now+15*second), 1+6)
	s.position, s.added, s.deleted = 2, tile.Forever, batch.Span{From: 0, To: now - day + 3600*second}
	f(`long{slo="0"}`, at(now+15*second), 1+239)

	before := s.cache.Bytes()
	mark := s.cache.Sweep(0)
	f(`long{slo="0"}`, at(now+15*second), 0)
	f(`short{slo="1"}`, at(now), 0)
	if s.cache.Sweep(mark) <= mark || s.cache.Bytes() > before/20 {
		t.Errorf("%d of %d bytes are left for two steps", s.cache.Bytes(), before)
	}
}

func TestLayersThatEachReadTheLastTwiceCostOneStepEach(t *testing.T) {
	rules := []pinned.Definition{define("r0", "vector(1)")}
	for i := range 300 {
		rules = append(rules, define(fmt.Sprint("r", i+1), fmt.Sprintf("(r%d + r%[1]d) / 2", i)))
	}
	s := newServer(1<<30, rules...)
	if steps, value := s.cost("r300 == 1", at(now)); steps != 301 || value == "" {
		t.Errorf("it takes %d steps, and is %q", steps, value)
	}
	if inputs, _ := s.book.Rules[300].Query.Inputs(true, func(int64) error { return nil }); len(inputs) != 300 {
		t.Errorf("%d selectors are behind it", len(inputs))
	}
}

func TestAFillThatOutlastsItsRequestIsCarriedOnByTheNext(t *testing.T) {
	s := newServer(1<<30, slos(1, "7d")...)
	s.deadline = time.Time{}
	if _, err := s.ask("long", at(now)); !errors.Is(err, ErrFilling) {
		t.Fatal(err)
	}
	s.cost("long", at(now))
	if s.steps.Load() > 7*5760+7*5760/tile.Steps+1 { // Each has begun the one step of the long rule.
		t.Errorf("all the requests have taken %d steps", s.steps.Load())
	}
}

func TestWhenMemoryIsShortTotalsKeepLongWindowsCheapAndChangeNoAnswer(t *testing.T) {
	const limit = 3 << 20 // The points of 12 weeks take 4.8 MB.
	short, ample := newServer(limit, slos(12, "7d")...), newServer(1<<30, slos(12, "7d")...)
	same := func(expr string, g engine.Grid) (steps int64) {
		t.Helper()
		steps, got := short.cost(expr, g)
		if _, want := ample.cost(expr, g); got != want || short.cache.Bytes() > limit {
			t.Fatalf("%s on %v is %.300s in %d bytes, want %.300s", expr, g, got, short.cache.Bytes(), want)
		}
		return steps
	}
	same("long", at(now))
	var steps int64
	for i := range int64(300) {
		steps += same("long", at(now+15*second*(i+1)))
	}
	if most := int64(12 * (2*300 + 3*tile.Steps)); steps > most {
		t.Errorf("300 more steps of each rule take %d, want at most %d", steps, most)
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for _, expr := range []string{"avg_over_time(%s[3d])", "changes(%s[2d] offset 1h)", "stddev_over_time(%s[3d])", "%s offset 3d", "max_over_time(%s[1d] @ 1727700000)",
		"max_over_time(sum_over_time(%s[2d])[1h:10m] @ 1727900000)"} {
		end := now - rng.Int64N(day)
		same(fmt.Sprintf(expr, fmt.Sprintf(`short{slo="%d"}`, rng.IntN(12))), engine.Grid{Start: end - 2*day, End: end, Step: day/2 + rng.Int64N(day)})
		same("long", at(now))
	}
}

func TestAQueryThatWantsPointsAfterAllIsEvaluatedAgain(t *testing.T) {
	// The two lose their names, so the stock engine has to say whether they clash.
	rules := []pinned.Definition{define("a", fmt.Sprint("vector(time()) < ", (now-3*day)/second)), define("b", fmt.Sprint("vector(time()) > ", (now-day)/second))}
	s := newServer(1<<30, rules...)
	const expr = `count_over_time({__name__=~"a|b"}[1d])`
	g := engine.Grid{Start: now - 4*day, End: now, Step: day}
	_, want := s.cost(expr, g)
	for key := range s.cache.shelves {
		s.cache.thin(key)
	}
	if steps, got := s.cost(expr, g); got != want || steps == 0 {
		t.Errorf("after %d steps it is %s, want %s", steps, got, want)
	}
}

func TestARowHasTheLastValueThatEachStepWasGiven(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var r tile.Row
	want := map[int64]float64{}
	for round := range 2000 {
		g := engine.Grid{Start: rng.Int64N(900), Step: 1 + rng.Int64N(2)*rng.Int64N(40)}
		g.End = g.Start + g.Step*rng.Int64N(1+rng.Int64N(20))
		s := promql.Series{Metric: labels.FromStrings("a", "b")}
		for i := range g.Len() {
			want[g.At(i)] = float64(round)
			s.Floats = append(s.Floats, promql.FPoint{T: g.At(i), F: float64(round)})
		}
		r = r.With(tile.Cut(promql.Matrix{s}, nil, g, 1, nil))
		if rng.IntN(20) == 0 {
			from := rng.Int64N(900)
			to := from + rng.Int64N(900)
			r = r.Without(tile.Span{From: from, To: to})
			maps.DeleteFunc(want, func(t int64, _ float64) bool { return from <= t && t <= to })
		}
		got, last := map[int64]float64{}, int64(-1)
		for _, tile := range r {
			for i, step := range slices.Collect(tile.Known.All) {
				if tile.Time(step) <= last {
					t.Fatalf("round %d: %d follows %d", round, tile.Time(step), last)
				}
				last = tile.Time(step)
				got[last] = tile.Series[0].Floats[i]
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("round %d: it has %v, want %v", round, got, want)
		}
	}
}

// BenchmarkAStepOfAMonthsWindow is the cost of keeping one SLO's long rule current, without the rosters.
func BenchmarkAStepOfAMonthsWindow(b *testing.B) {
	s, t := newServer(1<<30, slos(1, "30d")...), int64(now)
	s.cost("long", at(t))
	b.ReportAllocs()
	for b.Loop() {
		t += 15 * second
		must(s.ask("long", at(t)))
	}
}
