package rosterview_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// churn publishes a record in which hosts come, gain series, lose common labels and are forgotten.
func churn(r *roster.Roster, rng *rand.Rand) {
	r.Begin(r.Position()+1, max(rostertest.Start, r.Clock())+rng.Int64N(2000)+rng.Int64N(40)/39*600_000)
	limits := roster.DefaultLimits()
	limits.Late, limits.Retire = time.Minute, 2*time.Minute
	r.Tick(limits, false)
	for range rng.IntN(4) {
		host := rng.IntN(12)
		rostertest.PushDescribed(r, r.Clock()-rng.Int64N(3000), labels.FromStrings("__name__", fmt.Sprint("m", rng.IntN(3)), "instance", fmt.Sprint("h", host),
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

// learnFrom gives all that a query can learn from a roster at a position.
func learnFrom(r *rosterview.View, s rosterview.Selector, position uint64) (lines []string) {
	var g rosterview.Completeness
	g.Reset()
	scope := rosterview.NewScope([]rosterview.Selector{s})
	matched, err := r.Read(scope, position, rosterview.Demand{Reads: batch.Span{From: rostertest.Start, To: 2 * rostertest.Start}}, &g)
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

// sameMember compares catalogs by their series, since each roster has its own way to store them.
func sameMember(a, b rosterview.Member) bool {
	sameSeries := slices.Equal(a.Catalog.Names().All(), b.Catalog.Names().All()) && a.Catalog.HasEntriesOf(b.Catalog)
	said := func(m rosterview.Member) []any {
		return []any{m.ID, m.Labels, m.State, m.Seal, m.Through, m.Series, m.Lacking, m.Interval, m.LackingMetrics()}
	}
	return sameSeries && reflect.DeepEqual(said(a), said(b))
}

func TestAMirrorReadsAsItsRosterDoes(t *testing.T) {
	forgot := false
	for seed := range uint64(30) {
		rng, r, m := rand.New(rand.NewPCG(seed, 0)), roster.New("instance"), rosterview.NewMirror("instance")
		for range 1 + rng.IntN(50) {
			churn(r, rng)
		}
		follow(t, m, r)
		for first := r.Position(); r.Position() < 400; {
			churn(r, rng)
			follow(t, m, r)
			s, position := rosterview.NewSelector(randomMatchers(rng)), max(first, r.Position()-min(r.Position(), rng.Uint64N(20)))
			if got, want := learnFrom(m.Roster(), s, position), learnFrom(r.View(), s, position); !slices.Equal(got, want) && position >= r.View().Oldest() {
				t.Fatalf("seed %d at %d of %d, %v:\n%q\nwant:\n%q", seed, position, r.Position(), s, got, want)
			}
		}
		if !slices.EqualFunc(m.Roster().Members(nil), r.View().Members(nil), sameMember) || !m.Roster().HasMetadataOf(r.View()) {
			t.Fatalf("seed %d: the mirror has other members or metadata", seed)
		}
		forgot = forgot || r.View().HasForgotten()
	}
	if !forgot {
		t.Error("no series was ever forgotten")
	}
}

// FuzzApply holds that whatever a mirror accepts leaves it readable.
func FuzzApply(f *testing.F) {
	rng, r := rand.New(rand.NewPCG(1, 0)), roster.New("instance")
	for range 40 {
		churn(r, rng)
	}
	snapshot, _ := r.View().Deltas(nil, 0)
	f.Add([]byte(snapshot[0]))
	churn(r, rng)
	next, _ := r.View().Deltas(nil, r.Position()-1)
	f.Add([]byte(next[0]))
	f.Fuzz(func(t *testing.T, delta []byte) {
		m := rosterview.NewMirror("instance")
		if err := m.Apply(snapshot[0]); err != nil {
			t.Fatal(err)
		}
		first := m.Position()
		_ = m.Apply(delta)
		for _, position := range []uint64{first, m.Position()} {
			learnFrom(m.Roster(), rosterview.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "depot", "d1")}), position)
		}
		m.Roster().Members(nil)
	})
}

// BenchmarkNewScope is what a new query about one depot costs in a shard of 5,000 hosts.
func BenchmarkNewScope(b *testing.B) {
	r := roster.New("instance")
	r.Begin(1, rostertest.Start)
	for host := range 5000 {
		rostertest.PushDescribed(r, rostertest.Start, labels.FromStrings("__name__", "m", "instance", fmt.Sprint("h", host), "depot", fmt.Sprint("d", host%400)))
	}
	r.Publish()
	selectors := []rosterview.Selector{rosterview.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "depot", "d1")})}
	for b.Loop() {
		rosterview.NewScope(selectors).Size(r.View())
	}
}

func follow(t testing.TB, m *rosterview.Mirror, r *roster.Roster) {
	deltas, _ := r.View().Deltas(nil, m.Position())
	for _, d := range deltas {
		if err := m.Apply(d); err != nil {
			t.Fatal(err)
		}
	}
}
