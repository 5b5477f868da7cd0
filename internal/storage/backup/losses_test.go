package backup

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheLastBackupFromBeforeALossStaysThoughAnOlderLossExpires(t *testing.T) {
	s := newSite(t)
	s.take(1, 101, 2)
	s.take(1, 102, 3)
	if got := s.contents(); !slices.Contains(got, "[101 2]: 101 2") {
		t.Errorf("only %q is left", got)
	}
}

// randomLosses also returns a bit for each of 16 instants of two series.
func randomLosses(rng *rand.Rand) (lost Losses, instants uint32) {
	lost = Losses{}
	for range rng.IntN(12) {
		series, first := rng.Int64N(2), rng.Int64N(16)
		span := Span{first, first + rng.Int64N(16-first)}
		name := "ab"[series : series+1]
		lost[name] = append(lost[name], span)
		for at := span.First; at <= span.Last; at++ {
			instants |= 1 << (16*series + at)
		}
	}
	return lost, instants
}

func TestABackupStaysExactlyIfItHasWhatAllNewerOnesHaveLost(t *testing.T) {
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		lostInAll, instants := randomLosses(rng)
		for age := range 4 {
			own, ownInstants := randomLosses(rng)
			stays := lostInAll.narrow(nil, func(*Backup) (Losses, error) { return own, nil })
			if want := instants&^ownInstants != 0; stays != want {
				t.Fatalf("seed %d: backup %d stays: %t, want %t", seed, age, stays, want)
			}
			instants &= ownInstants
		}
	}
}
