package shape

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func podSeries(i int) labels.Labels {
	return labels.FromStrings("__name__", fmt.Sprint("m", i%7), "instance", "a", "namespace", fmt.Sprint(i%60), "pod", fmt.Sprint(i), "zone", fmt.Sprint(i/1500))
}

func selected(l List, matchers []*labels.Matcher) (places []int) {
	open, possible := l.Open(nil, matchers)
	if !possible {
		return nil
	}
	for i := range l.Candidates(open) {
		if passes(l.Shapes()[i], open) {
			places = append(places, i)
		}
	}
	return places
}

func passes(l labels.Labels, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(l.Get(m.Name)) })
}

// The set loses its common zone on the way, and earlier lists are searched after later ones.
func TestAnIndexLosesNoSeriesOfAnyList(t *testing.T) {
	rng, set := rand.New(rand.NewPCG(1, 2)), NewSet(new(Pool))
	var lists []List
	found := 0
	for i := range 2400 {
		set.Add(podSeries(i))
		if i%150 != 5 {
			continue
		}
		fewer := set.Without(func(place int) bool { return place%9 == 0 })
		union, _ := fewer.Union(set.List)
		lists = append(lists, set.List, set.Slice(0, i/2), set.Slice(3, i), fewer.List, union, set.After([]labels.Labels{podSeries(-1)}))
		for range 12 {
			l := lists[len(lists)-1-rng.IntN(min(len(lists), 18))]
			matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, fmt.Sprint("unknown", rng.IntN(2*mostLabels)), "")}
			podSeries(rng.IntN(i)).Range(func(label labels.Label) {
				if rng.IntN(2) == 0 {
					kind := []labels.MatchType{labels.MatchEqual, labels.MatchEqual, labels.MatchNotEqual}[rng.IntN(3)]
					matchers = append(matchers, labels.MustNewMatcher(kind, label.Name, label.Value))
				}
			})
			var want []int
			for place, series := range l.All() {
				if passes(series, matchers) {
					want = append(want, place)
				}
			}
			if got := selected(l, matchers); !slices.Equal(got, want) {
				t.Fatalf("%v selects %v of %d series, want %v", matchers, got, l.Len(), want)
			}
			found += len(want)
		}
	}
	if found == 0 {
		t.Error("nothing was ever selected")
	}
}

func BenchmarkSelectFromAGiant(b *testing.B) {
	set := NewSet(new(Pool))
	for i := range 60_000 {
		set.Add(podSeries(i))
	}
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "namespace", "7"), labels.MustNewMatcher(labels.MatchEqual, "__name__", "m3")}
	for b.Loop() {
		selected(set.List, matchers)
	}
}
