package shape_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
)

func FuzzASetActsLikeASliceOfLabels(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		set := shape.NewSet(new(shape.Pool))
		var want []labels.Labels
		var lists []shape.List
		for range 200 {
			b := labels.NewBuilder(labels.EmptyLabels())
			for i, name := range []string{"A", "__name__", "b", "c", "d", "e"} {
				b.Set(name, "usual")
				if rng.IntN(1+int(seed+uint64(i))%6*20) == 0 {
					b.Set(name, []string{"", "x", "y", "z"}[rng.IntN(4)])
				}
			}
			l := b.Labels()
			at := slices.IndexFunc(want, func(o labels.Labels) bool { return labels.Equal(o, l) })
			if got, found := set.Find(l); int(got) != at || found != (at >= 0) {
				t.Fatalf("%s is found at %d, want %d", l, got, at)
			}
			if at < 0 && int(set.Add(l)) == len(want) {
				want, lists = append(want, l), append(lists, set.List)
			}
		}
		odd, anew := set.Without(func(i int) bool { return i%2 == 0 }), shape.NewSet(new(shape.Pool))
		for i := 1; i < len(want); i += 2 {
			if got, _ := odd.Find(want[i]); got != anew.Add(want[i]) {
				t.Fatalf("without the even series, %s is found at %d", want[i], got)
			}
		}
		if !odd.Extends(anew.List) || odd.Len() != anew.Len() {
			t.Fatalf("without the even series it has %v, want %v", odd.Shapes(), anew.Shapes())
		}
		for _, list := range []shape.List{set.List, shape.Of(want...)} {
			whole := shape.SetOf(new(shape.Pool), list)
			if last, _ := whole.Find(want[len(want)-1]); !whole.Extends(set.List) || whole.Len() != len(want) || int(last) != len(want)-1 {
				t.Fatalf("made at once it has %v, want %v", whole.Shapes(), set.Shapes())
			}
		}
		m := labels.MustNewMatcher(labels.MatchEqual, "c", []string{"usual", "x", ""}[seed%3])
		for n, list := range lists { // Those that were given out before have not changed.
			if got := list.All(); !slices.EqualFunc(got, want[:n+1], labels.Equal) {
				t.Fatalf("the list has %v, want %v", got, want[:n+1])
			}
			if got := list.Slice(n/2, n+1).After(want[:n/2]).All(); !slices.EqualFunc(got, want[:n+1], labels.Equal) {
				t.Fatalf("put together again, the list has %v", got)
			}
			if got := list.After(want[n+1:]).All(); !slices.EqualFunc(got, slices.Concat(want[n+1:], want[:n+1]), labels.Equal) {
				t.Fatalf("after the later series, the list has %v", got)
			}
			if n > 0 && (list.Slice(1, n+1).Extends(list.Slice(0, n)) || !list.Extends(list.Slice(0, n))) {
				t.Fatalf("%v is wrong about what it extends", list.All())
			}
			open, possible := list.Open(nil, []*labels.Matcher{m})
			for i, s := range list.Shapes() {
				if got := possible && (open == nil || m.Matches(s.Get("c"))); got != m.Matches(want[i].Get("c")) {
					t.Fatalf("%s on %s gives %v", m, want[i], got)
				}
			}
		}
	})
}

func TestHostsOfOneKindShareTheirShapesUnderChurn(t *testing.T) {
	const hosts, each, pods = 2000, 225, 10
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before, pool, sets := live(), new(shape.Pool), make([]shape.Set, hosts)
	for h := range sets {
		sets[h] = shape.NewSet(pool)
		for i := range each {
			pod := ""
			if i >= each-pods {
				pod = fmt.Sprint("checkout-", h, "-", i)
			}
			sets[h].Add(labels.FromStrings("__name__", fmt.Sprint("node_something_or_other_", i/5), "depot", fmt.Sprint("depot-", h/100),
				"instance", fmt.Sprint("host-", h), "mode", fmt.Sprint(i%5), "pod", pod, "region", "north"))
		}
	}
	if bytes := (live() - before) / (hosts * each); bytes > 50 {
		t.Errorf("a series takes %d bytes", bytes)
	}
	runtime.KeepAlive(sets)
}
