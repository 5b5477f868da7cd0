package head_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/head"
)

const id = bundle.ID(1)

func TestScrapesInPiecesShareTheirRows(t *testing.T) {
	const scrapes, queues = 24, 16
	h, rng := head.New(), rand.New(rand.NewPCG(1, 1))
	for scrape := range int64(scrapes) {
		for _, queue := range rng.Perm(queues) {
			var piece []bundle.Sample
			for slot := queue; slot < bundle.Size; slot += queues {
				piece = append(piece, bundle.Sample{Ref: id.Ref(slot), T: scrape})
			}
			h.Add(piece)
		}
	}
	if each := float64(h.Bytes()) / (scrapes * bundle.Size); each > 9 {
		t.Errorf("a float takes %.1f bytes", each)
	}
}

func TestEachSeriesIsReadInTheOrderInWhichItCame(t *testing.T) {
	for seed := range uint64(200) {
		h, rng := head.New(), rand.New(rand.NewPCG(seed, 0))
		var want [8]bundle.Points
		for n := range int64(300) {
			var some []bundle.Sample
			slot, at := rng.IntN(len(want)), n/8+rng.Int64N(3)
			for range rng.IntN(6) {
				some = append(some, bundle.Sample{Ref: id.Ref(slot), T: at, F: rng.Float64()})
				want[slot].AddFloat(at, some[len(some)-1].F)
				if rng.IntN(4) == 0 {
					at += rng.Int64N(3)
				} else {
					slot = rng.IntN(len(want))
				}
			}
			h.Add(some)
		}
		var got bundle.ReadBuffer
		got.Start(id)
		for slot := range want {
			got.Want(slot, bundle.Always)
		}
		_ = h.Read(&got)
		for slot := range want {
			if !slices.Equal(got.Points[slot].Floats, want[slot].Floats) {
				t.Fatalf("seed %d: slot %d has %v, want %v", seed, slot, got.Points[slot].Floats, want[slot].Floats)
			}
		}
	}
}

func TestQueuesThatAreScrapesApartShareTheirRowsToo(t *testing.T) {
	const scrapes, queues, apart = 48, 16, 5
	h, rng := head.New(), rand.New(rand.NewPCG(1, 1))
	next := make([]int64, queues)
	for slices.Min(next) < scrapes {
		if queue := rng.IntN(queues); next[queue] < min(scrapes, slices.Min(next)+apart) {
			h.Add(nil, bundle.Row{ID: id, Slots: 0x0001_0001_0001_0001 << queue, T: 6000 * next[queue], Floats: make([]float64, 4)})
			next[queue]++
		}
	}
	if each := float64(h.Bytes()) / (scrapes * bundle.Size); each > 10 {
		t.Errorf("a float takes %.1f bytes", each)
	}
}
