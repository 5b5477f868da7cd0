package partial

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
	"vouch/internal/wire/batch"
)

const sentAt = 600_000

// sentViews have every kind of row: repeated, filtered away, sketched, and of groups that only the engine foresees.
func sentViews() (views []*plan.View) {
	var queries []plan.Query
	for _, expr := range []string{`sum by (n) (rate(x[1m]))`, `sum by (n) (rate(x{depot="d"}[1m]))`, `sum(x)`, `max by (odd) (x)`,
		`x > 500`, `x > 1e9`, `quantile(0.9, x)`, `stddev by (odd) (x)`, `sum by (m) (label_replace(x, "m", "$1", "n", "(.).*"))`} {
		queries = append(queries, plan.Query{Expr: expr}, plan.Query{Expr: expr, Step: 7e9, Range: 60e9})
	}
	for _, e := range plan.Build(1, queries, "instance", nil).Entries {
		views = append(views, e.View)
	}
	return views
}

func someSeries(rng *rand.Rand) (all []promql.Series) {
	for n := range 1 + rng.IntN(30) {
		s := promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "depot", "d", "n", fmt.Sprint(n), "odd", fmt.Sprint(n%2))}
		for t := int64(sentAt - 90_000); t <= sentAt && rng.IntN(20) > 0; t += 6000 {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: float64(rng.IntN(10_000)) / 10})
		}
		all = append(all, s)
	}
	return all
}

// A server is one that has a producer's series.
type server struct {
	series   []promql.Series
	names    shape.List
	program  program.Program
	expected []Expected
}

func newServer(views []*plan.View, series []promql.Series) *server {
	e := NewEvaluator(views)
	e.bind(new(workspace), series, 0)
	return &server{series, e.names, e.program, Expect(e.program.Feeds(e.names))}
}

func patchAt(sheet *cells.Sheet, x *Expected, step int64) *cells.Patch {
	return sheet.Add(x.View, engine.Grid{Start: step, End: step, Step: x.View.Def.Step})
}

func (s *server) evaluate(x *Expected, step int64) *cells.Patch {
	var sheet cells.Sheet
	patch := patchAt(&sheet, x, step)
	new(program.Frame).RunOver(&s.program, s.names, s.series, &sheet)
	return patch
}

func statesOf(p *cells.Patch) map[string]string {
	all := map[string]string{}
	for group, states := range p.Rows() {
		if states != nil {
			all[p.View.Key(int32(group))] = string(states[0].AppendTo(nil))
		}
	}
	return all
}

func anyGroup(labels.Labels) bool { return true }

// The server's series are in another order, and include one that the collector has forgotten.
func FuzzAPartialAddsWhatItsSamplesWould(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	views := sentViews()
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		series := someSeries(rng)
		sent := NewEvaluator(views).Partials(series, 0, batch.Never, sentAt-30_000, sentAt)
		series = append(series, promql.Series{Metric: labels.FromStrings("__name__", "x", "instance", "a", "n", "ended")})
		rng.Shuffle(len(series), func(i, j int) { series[i], series[j] = series[j], series[i] })
		server := newServer(views, series)
		var reader Reader
		var acceptor Acceptor
		for _, p := range sent {
			reader.Reset(&p)
			for _, x := range server.expected {
				one, found := reader.Find(x.View.ID)
				if due := p.Step%x.View.Def.Step == 0; found != due {
					t.Fatalf("seed %d: %s at %d: found is %v", seed, x.View.Text, p.Step, found)
				} else if !due {
					continue
				}
				got, want := patchAt(new(cells.Sheet), &x, p.Step), server.evaluate(&x, p.Step)
				if ok := acceptor.Accept(&x, one, anyGroup, got); !ok || !maps.Equal(statesOf(got), statesOf(want)) {
					t.Fatalf("seed %d: %s at %d: taken is %v, with %d groups for %d", seed, x.View.Text, p.Step, ok, got.Groups(), want.Groups())
				}
			}
		}
	})
}

func TestADamagedPartialAddsNothingOrOnlyToItsOwnGroups(t *testing.T) {
	rng, views := rand.New(rand.NewPCG(1, 0)), sentViews()
	series := someSeries(rng)
	whole := NewEvaluator(views).Partials(series, 0, batch.Never, sentAt-1, sentAt)[0]
	server := newServer(views, series)
	feeds := server.program.Feeds(server.names)
	var reader Reader
	var acceptor Acceptor
	var sheet cells.Sheet
	for range 5000 {
		p := batch.Partials{Step: sentAt, ViewList: slices.Clone(whole.ViewList), Rows: slices.Clone(whole.Rows)}
		damaged := [][]byte{p.ViewList, p.Rows, p.Rows}[rng.IntN(3)]
		damaged[rng.IntN(len(damaged))] = byte(rng.Uint32() >> rng.IntN(32))
		reader.Reset(&p)
		for i, x := range server.expected {
			one, _ := reader.Find(x.View.ID)
			sheet.Reset()
			got := patchAt(&sheet, &x, sentAt)
			ok := acceptor.Accept(&x, one, anyGroup, got)
			for key := range statesOf(got) {
				if !ok || feeds[i].Foreseen && !slices.Contains(feeds[i].Keys, key) {
					t.Fatalf("%s: taken is %v, and it added to %q", x.View.Text, ok, key)
				}
			}
		}
	}
}

func TestAGroupThatIsSpelledOutMustStillFollowFromTheSeries(t *testing.T) {
	view := plan.Build(1, []plan.Query{{Expr: `sum by (depot) (x)`}}, "instance", nil).Entries[0].View
	server := newServer([]*plan.View{view}, someSeries(rand.New(rand.NewPCG(1, 0))))
	for depot, want := range map[string]bool{"d": true, "far": false} {
		var w rowWriter
		var state summary.State
		state.Add(666)
		w.named(cells.Key(labels.FromStrings("depot", depot)), &state)
		x := &server.expected[0]
		if ok := new(Acceptor).Accept(x, Sent{rows: w.rows}, anyGroup, patchAt(new(cells.Sheet), x, 0)); ok != want {
			t.Errorf("depot %s: taken is %v", depot, ok)
		}
	}
}

func TestAViewListIsSentWhenItChangesAndNowAndThen(t *testing.T) {
	var a ViewListFilter
	for i, c := range []struct {
		step   int64
		digest uint64
		kept   bool
	}{{0, 1, true}, {15_000, 1, false}, {30_000, 2, true}, {45_000, 1, true}, {44_000 + relistEvery, 1, false}, {45_000 + relistEvery, 1, true}} {
		p := []batch.Partials{{Step: c.step, Digest: c.digest, ViewList: []byte{1}}}
		a.Abridge(p)
		if kept := p[0].ViewList != nil; kept != c.kept {
			t.Errorf("step %d: kept is %v", i, kept)
		}
	}
}
