package rosterview

import (
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/wire/batch"
)

func TestAHistoryGivesBackWhatItWasGiven(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	p, kept := &Row{Producer: new(Trail)}, []Progress{}
	for range 3000 {
		fields := p.fields()
		fields[rng.IntN(8)] = []int64{batch.Never, batch.Forever, rng.Int64N(32), rng.Int64()}[rng.IntN(4)]
		fields[7] &= 31
		next := progressOf(p.Position+1+rng.Uint64N(300), fields)
		p.Producer.history.add(&p.Progress, &next)
		kept, p.Progress = append(kept, p.Progress), next
		if rng.IntN(20) == 0 {
			drop := rng.IntN(len(kept) + 1)
			p.Producer.history.expire(append(slices.Clip(kept), next)[drop].Position)
			kept = kept[drop:]
		}
		all := append(slices.Clip(kept), next)
		if i := rng.IntN(len(all)); i < len(kept) {
			then, replaced := p.before(all[i].Position + rng.Uint64N(all[i+1].Position-all[i].Position))
			if then != all[i] || replaced != all[i+1].Position {
				t.Fatalf("got %v until %d, want %v until %d", then, replaced, all[i], all[i+1].Position)
			}
		}
		got := slices.Collect(p.earlier)
		slices.Reverse(got)
		if !slices.Equal(got, kept) {
			t.Fatalf("got %v, want %v", got, kept)
		}
	}
}
