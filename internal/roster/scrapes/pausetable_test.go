package scrapes

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPauseTableIsLikeAMap(t *testing.T) {
	rng, plain := rand.New(rand.NewPCG(1, 2)), map[Column][]pause{}
	var table pauseTable
	for range 5000 {
		c, p := 40*Column(rng.IntN(5)), pause{until: rng.Int64N(3)}
		switch rng.IntN(6) {
		case 0:
			table.set(c, append(table.own(c), p))
			plain[c] = append(plain[c], p)
		case 1:
			copy(table.own(c), []pause{p})
			copy(plain[c], []pause{p})
		default:
			goes := func(other pause) bool { return other == p }
			table.drop(c, goes)
			plain[c] = slices.DeleteFunc(plain[c], goes)
		}
		maps.DeleteFunc(plain, func(_ Column, all []pause) bool { return len(all) == 0 })
		if !slices.Equal(table.columns(), slices.Sorted(maps.Keys(plain))) {
			t.Fatalf("the table has the columns %v, want those of %v", table.columns(), plain)
		}
		for c, want := range plain {
			if !slices.Equal(table.of(c), want) {
				t.Fatalf("column %d has %v, want %v", c, table.of(c), want)
			}
		}
	}
}
