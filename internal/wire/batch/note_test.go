package batch

import (
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// noted returns series with so many samples each, and a note whose interval tells which series it is on.
func noted(samples int, names ...byte) (s Samples) {
	for i, name := range names {
		s.Add(labels.FromStrings("__name__", string(name)), make([]promql.FPoint, samples), nil)
		s.Notes = append(s.Notes, Note{T: 5000, Series: uint32(i), Interval: uint32(name), Lag: 7, Before: uint32(i%2) * 300, Kind: Stamped})
	}
	return s
}

func TestNotesStayWithTheirSeries(t *testing.T) {
	f := func(want int, parts ...Samples) {
		t.Helper()
		found := map[string]bool{}
		for _, part := range parts {
			var b Batch
			if err := b.Decode((&Batch{Samples: part}).AppendTo(nil)); err != nil || !slices.Equal(b.Samples.Notes, part.Notes) {
				t.Fatalf("%v came back as %v, %v", part.Notes, b.Samples.Notes, err)
			}
			names, _ := b.Samples.SeriesList.Decode()
			for _, n := range b.Samples.Notes {
				found[string(byte(n.Interval))] = true
				if names[n.Series].Get("__name__") != string(byte(n.Interval)) {
					t.Errorf("the note on %c is now on %s", n.Interval, names[n.Series])
				}
			}
		}
		if len(found) != want {
			t.Errorf("there are notes on %v, want %d", slices.Sorted(maps.Keys(found)), want)
		}
	}
	for samples := range 3 {
		one, other := noted(samples, 'a', 'b', 'c'), noted(samples, 'd', 'b')
		f(4, Join(&one, &other))
		first, second := one.Halves()
		f(3, first, second)
	}
}

func TestANoteOnNoSeriesIsRefused(t *testing.T) {
	s := noted(1, 'a')
	s.Notes[0].Series = 1
	if new(Batch).Decode((&Batch{Samples: s}).AppendTo(nil)) == nil {
		t.Error("it was decoded")
	}
}
