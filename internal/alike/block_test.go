package alike

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestABlockIsLikeAnArray(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		sets := []uint64{1<<Size - 1, rng.Uint64(), 1 << rng.IntN(Size)}
		sets = append(sets, ^sets[1], ^sets[2])
		var block Block[int]
		var plain [Size]int
		var used uint64
		for range 40 {
			places, value := sets[rng.IntN(len(sets))], rng.IntN(4)
			change := func(int) int { return value }
			if rng.IntN(2) == 0 {
				block.Set(places, value)
			} else {
				places &= used
				change = func(old int) int { return max(old, value) }
				block.Change(places, change)
			}
			used |= places
			clone := block.Clone()
			clone.Set(1, -1)
			var even uint64
			for place := range plain {
				if places>>place&1 != 0 {
					plain[place] = change(plain[place])
				}
				if used>>place&1 != 0 && block.At(place) != plain[place] {
					t.Fatalf("seed %d: place %d has %d, want %d", seed, place, block.At(place), plain[place])
				}
				even |= uint64(1-plain[place]%2) << place
			}
			if got := block.Where(sets[1], func(v int) bool { return v%2 == 0 }); got != even&used&sets[1] {
				t.Fatalf("seed %d: the even places are %b", seed, got)
			}
		}
	}
}

func TestAScrapeInPiecesNeedsNoArray(t *testing.T) {
	var block Block[int]
	block.Set(1<<Size-1, 0)
	scrape := func() {
		for piece := range 4 {
			block.Change(0x1111111111111111<<piece, func(last int) int { return last + 1 })
		}
	}
	if n := testing.AllocsPerRun(3, scrape); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}

func TestGroupsKeepTheOrderOfTheirPlaces(t *testing.T) {
	got := AppendGroups(nil, []int32{0, 2, 1, 1, 65, 3})
	if want := []Group{{0, 0b101}, {0, 0b10}, {0, 0b10}, {1, 0b10}, {0, 0b1000}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
