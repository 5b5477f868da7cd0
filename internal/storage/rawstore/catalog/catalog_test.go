package catalog

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/rawstore/bundle"
)

func hosts(n int) *Catalog {
	c := New("instance")
	for host := range n {
		for i := range 10 {
			ref := c.Add(labels.FromStrings("__name__", "m"+strconv.Itoa(i/2), "n", strconv.Itoa(i), "instance", strconv.Itoa(host), "rack", strconv.Itoa(host/2)))
			c.Note([]bundle.Sample{{Ref: ref, T: int64(i)}})
		}
	}
	return c
}

func TestEachSendersHiddenSeriesHaveBundlesOfTheirOwn(t *testing.T) {
	c, last := New("instance"), map[string]storage.SeriesRef{}
	for n := range bundle.Size {
		for _, sender := range []string{"", "a", "b"} {
			l := labels.NewBuilder(labels.FromStrings("__name__", "x", "instance", "h", "n", strconv.Itoa(n))).Set("__sender__", sender).Labels()
			ref := c.Add(l)
			if n > 0 && ref != last[sender]+1 || c.Find(l) != ref {
				t.Fatalf("%v has %d after %d, and is found as %d", l, ref, last[sender], c.Find(l))
			}
			last[sender] = ref
		}
	}
}

func TestHostsShareShapesAndOldOnesGo(t *testing.T) {
	for since, want := range map[int64]int{0: 10, 6: 4} {
		s, whole := hosts(100).Snapshot(since, nil)
		if c := s.Catalog(); c.shapes.len()-1 != want || c.Len() != 100*want || whole != (since == 0) {
			t.Errorf("since %d: %d shapes for %d series, and whole is %v", since, c.shapes.len()-1, c.Len(), whole)
		}
	}
}

func FuzzDecodeNeverPanics(f *testing.F) {
	s, _ := hosts(2).Snapshot(6, nil)
	var data bytes.Buffer
	if err := s.Encode(&data); err != nil {
		f.Fatal(err)
	}
	f.Add(data.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := Decode("instance", data)
		if err != nil {
			return
		}
		found, _ := c.Select(t.Context(), bundle.Always, nil)
		for _, s := range found {
			c.Find(s.Labels())
		}
		c.Note([]bundle.Sample{{Ref: c.Add(labels.FromStrings("instance", "1", "new", "one"))}})
		c.Snapshot(0, nil)
	})
}

func TestSeriesThatEachLackAnotherLabelLeaveFewShapes(t *testing.T) {
	const series = 200
	b := labels.NewBuilder(labels.FromStrings("zone", "h"))
	for i := range series {
		b.Set("l"+strconv.Itoa(i), "v")
	}
	c, all := New("zone"), b.Labels()
	for i := range series {
		b.Reset(all)
		l := b.Del("l" + strconv.Itoa(i)).Labels()
		if ref := c.Add(l); c.Find(l) != ref {
			t.Fatalf("series %d is not found", i)
		}
	}
	if c.shapes.len() > 25*series {
		t.Errorf("%d series left %d shapes", series, c.shapes.len())
	}
}

func TestTheLabelsListedAreThoseOfTheSeriesSelected(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	names := []string{"__name__", "instance", "rack", "n"}
	value := func() string { return strconv.Itoa(rng.IntN(4)) }
	for range 300 {
		c := New("instance")
		hosts := []int{4, 4, 24}[rng.IntN(3)] // Among many, a listing stops once it has met every value.
		for range hosts * hosts * 3 / 4 {
			l := labels.NewBuilder(labels.FromStrings("__name__", value(), "instance", strconv.Itoa(rng.IntN(hosts)))).Set(names[2+rng.IntN(2)], value()).Labels()
			if c.Find(l) == 0 {
				c.Note([]bundle.Sample{{Ref: c.Add(l), T: rng.Int64N(4)}})
			}
		}
		span := bundle.Span{First: rng.Int64N(2), Last: 2}
		matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchType(rng.IntN(2)), names[rng.IntN(4)], value())}
		selected, _ := c.Select(t.Context(), span, matchers)
		want := map[string][]string{}
		for _, s := range selected {
			s.Labels().Range(func(l labels.Label) { want[l.Name] = append(want[l.Name], l.Value) })
		}
		if got, _ := c.Names(t.Context(), span, matchers); !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
			t.Fatalf("the names of %v are %v", selected, got)
		}
		for _, name := range names {
			slices.Sort(want[name])
			if got, _ := c.Values(t.Context(), name, span, matchers); !slices.Equal(got, slices.Compact(want[name])) {
				t.Fatalf("the values of %s in %v are %v", name, selected, got)
			}
		}
	}
}
