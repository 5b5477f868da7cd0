package sublist

import (
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/wire/batch"
)

func hashes(random *rand.Rand, n int) (all []uint64) {
	for range n {
		all = append(all, random.Uint64())
	}
	return all
}

func TestAListIsMadeOfTheEndOfOneAndTheStartOfAnother(t *testing.T) {
	var library Library
	all := hashes(rand.New(rand.NewPCG(1, 0)), 41)
	library.Add(NewList(1, batch.Digest{1}, all[:20]))
	library.Add(NewList(1, batch.Digest{2}, all[20:40]))
	piece := slices.Concat(all[15:25], all[40:], all[26:30])
	want := []batch.Sublist{{Digest: batch.Digest{1}, From: 15, Count: 5}, {Digest: batch.Digest{2}, Count: 5}, {Count: 1}, {Digest: batch.Digest{2}, From: 6, Count: 4}}
	if got := library.Find(1, piece, false); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := library.Find(2, piece, false); got != nil {
		t.Errorf("another producer's lists gave %v", got)
	}
	library.Forget(1, want[1:])
	if library.Find(1, all[20:25], false) != nil || library.Find(1, all[:5], false) == nil {
		t.Error("it has not forgotten just the list that the shard lacks")
	}
}

func TestTheMemoryOfATargetThatChurnsStaysLevelAndIsFreedWhenItStops(t *testing.T) {
	const series, request = 10_000, 2000
	var library Library
	random := rand.New(rand.NewPCG(1, 0))
	all, lists := hashes(random, series), 0
	for range 100 {
		for range 10 {
			all[random.IntN(series)] = random.Uint64()
		}
		cut := 1 + random.IntN(request)
		for _, piece := range slices.AppendSeq([][]uint64{all[:cut]}, slices.Chunk(all[cut:], request)) {
			library.Find(1, piece, true)
			lists++
			library.Add(NewList(1, batch.Digest{byte(lists), byte(lists >> 8)}, piece))
		}
	}
	if library.series < series || library.series > 2*series {
		t.Errorf("it keeps %d series", library.series)
	}
	for _, recurs := range []bool{true, true, false} {
		library.Sweep(func([]uint64) bool { return recurs })
		if isEmpty := library.series == 0 && len(library.byOwner) == 0; isEmpty == recurs {
			t.Errorf("its lists recur: %t, and it keeps %d series", recurs, library.series)
		}
	}
}
