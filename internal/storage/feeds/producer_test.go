package feeds

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

func TestUnderChurnSeriesKeepTheirNumbersAndNoneIsMissed(t *testing.T) {
	const rounds, needed = 300, 20
	rng, set := rand.New(rand.NewPCG(1, 0)), shape.NewSet(new(shape.Pool))
	ended := map[labels.Labels]int64{}
	saved := func(_ string, span batch.Span, _ ...*labels.Matcher) (all []labels.Labels, _ error) {
		for l, at := range ended {
			if at > span.From {
				all = append(all, l)
			}
		}
		return all, nil
	}
	f, p := New(Config{Series: saved}, 0, 0), new(producer)
	c, last, lineages := catalog{forgotten: batch.Never}, new(seriesList), 0
	for now := range int64(rounds) {
		for set.Len() < 100 || rng.IntN(3) == 0 {
			pod := labels.FromStrings("__name__", "x", "zone", fmt.Sprint(min(1, now/250)), "pod", fmt.Sprint(rng.IntN(400))) // Some come back.
			if _, known := set.Find(pod); !known {
				set.Add(pod)
			}
		}
		if gone := rng.IntN(2 * set.Len()); gone < set.Len() {
			ended[set.At(gone)] = now
			set = set.Without(func(i int) bool { return i == gone })
			c.forgotten = now
			c.renumbered++
		}
		c.names = set.List
		p.catalog.Store(new(c))
		list, err := f.seriesOf(p, now-needed)
		if err != nil || list.lineage == last.lineage && !list.names.Extends(last.names) {
			t.Fatalf("round %d: series have other numbers in the same lineage, or the error is %v", now, err)
		}
		listed := map[labels.Labels]int{}
		for _, l := range list.names.All() {
			listed[l]++
		}
		old, _ := saved("", batch.Span{From: now - needed})
		if slices.ContainsFunc(append(old, set.All()...), func(l labels.Labels) bool { return listed[l] != 1 }) {
			t.Fatalf("round %d: a series is not listed just once", now)
		}
		if list.lineage != last.lineage {
			lineages++
		}
		last = list
	}
	if lineages > rounds/20 || last.names.Len() > 2*set.Len() {
		t.Errorf("there were %d lineages, and %d series are listed for %d", lineages, last.names.Len(), set.Len())
	}
}
