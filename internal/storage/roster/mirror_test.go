package roster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

const start = 1_800_000_000_000

func push(r *Roster, t int64, series ...labels.Labels) {
	b := batch.Batch{Producer: series[0].Get("instance"), Kind: batch.Push, Metadata: []batch.Metadata{{Metric: series[0].Get("__name__")}}}
	for _, l := range series {
		b.Samples.Add(l, []promql.FPoint{{T: t, F: 1}}, nil)
	}
	admit(r, &b, testStore{})
}

// churn publishes a record in which hosts come, gain series, lose common labels and are forgotten.
func churn(r *Roster, rng *rand.Rand) {
	r.Begin(r.Position()+1, max(start, r.Clock())+rng.Int64N(2000)+rng.Int64N(40)/39*600_000)
	limits := DefaultLimits()
	limits.Late, limits.Retire = time.Minute, 2*time.Minute
	r.Tick(limits, false)
	for range rng.IntN(4) {
		host := rng.IntN(12)
		push(r, r.Clock()-rng.Int64N(3000), labels.FromStrings("__name__", fmt.Sprint("m", rng.IntN(3)), "instance", fmt.Sprint("h", host),
			"depot", fmt.Sprint("d", (host+rng.IntN(30)/29)%3), "pod", fmt.Sprint(r.Position()/50)))
	}
	r.Publish()
}

func randomMatchers(rng *rand.Rand) (matchers []*labels.Matcher) {
	for _, l := range [][2]string{{"__name__", "m"}, {"instance", "h"}, {"depot", "d"}, {"pod", ""}} {
		if rng.IntN(2) == 0 {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l[0], fmt.Sprint(l[1], rng.IntN(3))))
		}
	}
	return matchers
}

// describe gives all that a query can learn from a roster at a position.
func describe(r *Roster, s Selector, position uint64) (lines []string) {
	var g Completeness
	g.Reset()
	scope := NewScope([]Selector{s})
	matched, err := r.Read(scope, position, Demand{Reads: batch.Span{From: start, To: 2 * start}}, &g)
	lines = append(lines, fmt.Sprint(matched, err, g.Watermark, g.Required, r.FirstRevised(scope, position), scope.Size(r)))
	catalogs := slices.Collect(g.Complete())
	for a := range g.Absent {
		state, only := a.Describe()
		lines, catalogs = append(lines, fmt.Sprint(a.ID, a.State, a.Through, a.Gone, state, only)), append(catalogs, a.Catalog)
		for _, m := range a.Missing {
			s.Missing(a.Catalog, m.Of, func(l labels.Labels) { lines = append(lines, fmt.Sprint("lacks ", l, m.Span)) })
		}
	}
	for _, c := range catalogs {
		s.All(c, func(l labels.Labels) { lines = append(lines, "has "+l.String()) })
		s.Active(c, func(l labels.Labels) { lines = append(lines, "sends "+l.String()) })
	}
	slices.Sort(lines)
	return lines
}

func follow(t testing.TB, m *Mirror, r *Roster) {
	deltas, _ := r.Deltas(nil, m.Position())
	for _, d := range deltas {
		if err := m.Apply(d); err != nil {
			t.Fatal(err)
		}
	}
}

// sameMember compares catalogs by their series, since each roster has its own way to store them.
func sameMember(a, b Member) bool {
	sameSeries := slices.Equal(a.Catalog.names.All(), b.Catalog.names.All()) && slices.Equal(a.Catalog.entries, b.Catalog.entries)
	a.Catalog = nil
	b.Catalog = nil
	return sameSeries && reflect.DeepEqual(a, b)
}

func TestAMirrorReadsAsItsRosterDoes(t *testing.T) {
	forgot := 0
	for seed := range uint64(30) {
		rng, r, m := rand.New(rand.NewPCG(seed, 0)), New("instance"), NewMirror("instance")
		for range 1 + rng.IntN(50) {
			churn(r, rng)
		}
		follow(t, m, r)
		for first := r.Position(); r.Position() < 400; {
			churn(r, rng)
			follow(t, m, r)
			s, position := NewSelector(randomMatchers(rng)), max(first, r.Position()-min(r.Position(), rng.Uint64N(20)))
			if got, want := describe(m.Roster(), s, position), describe(r, s, position); !slices.Equal(got, want) && position >= r.oldest {
				t.Fatalf("seed %d at %d of %d, %v:\n%q\nwant:\n%q", seed, position, r.Position(), s.matchers, got, want)
			}
		}
		if !slices.EqualFunc(m.Roster().Members(nil), r.Members(nil), sameMember) || !reflect.DeepEqual(m.Roster().metadata, r.metadata) {
			t.Fatalf("seed %d: the mirror has other members or metadata", seed)
		}
		forgot += int(min(1, r.forgotAt))
	}
	if forgot == 0 {
		t.Error("no series was ever forgotten")
	}
}

func TestTheIndexLeavesOutNobodyWhoMatches(t *testing.T) {
	rng, r, narrowed := rand.New(rand.NewPCG(1, 0)), New("instance"), 0
	for range 3000 {
		churn(r, rng)
		matchers := randomMatchers(rng)
		found := r.candidates([]Selector{NewSelector(matchers)})
		for _, p := range r.producers {
			if slices.ContainsFunc(p.Labels.All(), func(l labels.Labels) bool { return engine.Matches(matchers, l) }) && !slices.Contains(found, int32(p.Index)) {
				t.Fatalf("%v leaves out %s, which has %v", matchers, p.ID, p.Labels.All())
			}
		}
		narrowed += len(r.producers) - len(found)
	}
	if narrowed == 0 {
		t.Error("the index never left anybody out")
	}
}

// FuzzApply holds that whatever a mirror accepts leaves it readable.
func FuzzApply(f *testing.F) {
	rng, r := rand.New(rand.NewPCG(1, 0)), New("instance")
	for range 40 {
		churn(r, rng)
	}
	snapshot, _ := r.Deltas(nil, 0)
	f.Add([]byte(snapshot[0]))
	churn(r, rng)
	f.Add([]byte(r.deltas.kept[len(r.deltas.kept)-1].delta))
	f.Fuzz(func(t *testing.T, delta []byte) {
		m := NewMirror("instance")
		if err := m.Apply(snapshot[0]); err != nil {
			t.Fatal(err)
		}
		first := m.Position()
		_ = m.Apply(delta)
		for _, position := range []uint64{first, m.Position()} {
			describe(m.Roster(), NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "depot", "d1")}), position)
		}
		m.Roster().Members(nil)
	})
}

// BenchmarkNewScope is what a new query about one depot costs in a shard of 5,000 hosts.
func BenchmarkNewScope(b *testing.B) {
	r := New("instance")
	r.Begin(1, start)
	for host := range 5000 {
		push(r, start, labels.FromStrings("__name__", "m", "instance", fmt.Sprint("h", host), "depot", fmt.Sprint("d", host%400)))
	}
	r.Publish()
	selectors := []Selector{NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "depot", "d1")})}
	for b.Loop() {
		NewScope(selectors).Size(r)
	}
}

// A testStore keeps and has nothing, but for what its functions do.
type testStore struct {
	put   func(storage.SeriesRef, labels.Labels, *Sample) (storage.SeriesRef, error)
	saved func(labels.Labels) []promql.FPoint
}

func (s testStore) Put(ref storage.SeriesRef, l labels.Labels, sample *Sample) (storage.SeriesRef, error) {
	if s.put == nil {
		return 0, nil
	}
	return s.put(ref, l, sample)
}

func (s testStore) Read(names shape.List, _ []storage.SeriesRef, after []int64, through int64) ([]promql.Series, error) {
	found := make([]promql.Series, names.Len())
	for i := 0; s.saved != nil && i < len(found); i++ {
		found[i].Floats = slices.DeleteFunc(slices.Clone(s.saved(names.At(i))), func(f promql.FPoint) bool { return f.T <= after[i] || f.T > through })
		slices.SortFunc(found[i].Floats, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	}
	return found, nil
}

func admit(r *Roster, b *batch.Batch, store testStore) batch.Verdict {
	r.Attach(store, nil)
	_, v, _ := r.Admit(b)
	return v
}
