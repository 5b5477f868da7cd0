package partial

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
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

// A counting is a Sink for one step.
type counting struct {
	kind   summary.Kind
	states map[string][]summary.State
}

func newCounting(t *Task) *counting {
	return &counting{t.View.Def.Merge.Kind, map[string][]summary.State{}}
}

func (s *counting) States(key string, _ int64) []summary.State {
	if s.states[key] == nil {
		s.states[key] = make([]summary.State, 1)
		s.states[key][0].Reset(s.kind)
	}
	return s.states[key]
}

func (s *counting) equal(o *counting) bool {
	return maps.EqualFunc(s.states, o.states, func(a, b []summary.State) bool { return slices.Equal(a[0].AppendTo(nil), b[0].AppendTo(nil)) })
}

// bindAll is what a server does with a producer's series.
func bindAll(views []*plan.View, series []promql.Series) (tasks []Task, frame *Frame) {
	e := NewEvaluator(views)
	e.bind(series, 0)
	e.frame.Load(shape.Of(e.names...), series)
	return e.tasks, &e.frame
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
		tasks, frame := bindAll(views, series)
		var reader Reader
		var acceptor Acceptor
		for _, p := range sent {
			reader.Reset(&p)
			for _, task := range tasks {
				one, found := reader.Find(task.View.ID)
				if due := p.Step%task.View.Def.Step == 0; found != due {
					t.Fatalf("seed %d: %s at %d: found is %v", seed, task.View.Text, p.Step, found)
				} else if !due {
					continue
				}
				got, want := newCounting(&task), newCounting(&task)
				frame.Evaluate(&task, Steps(p.Step-1, p.Step, task.View.Def.Step)).AddTo(want, p.Step)
				if _, ok := acceptor.Accept(&task, one, anyGroup, got); !ok || !got.equal(want) {
					t.Fatalf("seed %d: %s at %d: taken is %v, with %d groups for %d", seed, task.View.Text, p.Step, ok, len(got.states), len(want.states))
				}
			}
		}
	})
}

func TestADamagedPartialAddsNothingOrOnlyToItsOwnGroups(t *testing.T) {
	rng, views := rand.New(rand.NewPCG(1, 0)), sentViews()
	series := someSeries(rng)
	whole := NewEvaluator(views).Partials(series, 0, batch.Never, sentAt-1, sentAt)[0]
	tasks, _ := bindAll(views, series)
	var reader Reader
	var acceptor Acceptor
	for range 5000 {
		p := batch.Partials{Step: sentAt, ViewList: slices.Clone(whole.ViewList), Rows: slices.Clone(whole.Rows)}
		damaged := [][]byte{p.ViewList, p.Rows, p.Rows}[rng.IntN(3)]
		damaged[rng.IntN(len(damaged))] = byte(rng.Uint32() >> rng.IntN(32))
		reader.Reset(&p)
		for _, task := range tasks {
			one, _ := reader.Find(task.View.ID)
			got := newCounting(&task)
			_, ok := acceptor.Accept(&task, one, anyGroup, got)
			for key := range got.states {
				if !ok || task.Groups != nil && !slices.Contains(task.Groups.keys, key) {
					t.Fatalf("%s: taken is %v, and it added to %q", task.View.Text, ok, key)
				}
			}
		}
	}
}

func TestAGroupThatIsSpelledOutMustStillFollowFromTheSeries(t *testing.T) {
	view := plan.Build(1, []plan.Query{{Expr: `sum by (depot) (x)`}}, "instance", nil).Entries[0].View
	tasks, _ := bindAll([]*plan.View{view}, someSeries(rand.New(rand.NewPCG(1, 0))))
	for depot, want := range map[string]bool{"d": true, "far": false} {
		var w rowWriter
		var state summary.State
		state.Add(666)
		w.named(Key(labels.FromStrings("depot", depot)), &state)
		if _, ok := new(Acceptor).Accept(&tasks[0], Sent{rows: w.rows}, anyGroup, newCounting(&tasks[0])); ok != want {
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
