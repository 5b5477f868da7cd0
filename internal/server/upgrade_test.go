package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/wire/apiv1"
)

// Servers hear each other late or not at all, and go back or forward at any time that their folders allow. A kill
// loses only what a server has heard, since it saves each step before it tells of it.
func TestNoServerWritesAFormatBeforeAllHaveConsented(t *testing.T) {
	const old, next = 8, 9
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		servers := slices.Repeat([]apiv1.Formats{{Format: old, Consented: old, Newest: old}}, 1+rng.IntN(5))
		heard := make([][]apiv1.Formats, len(servers))
		for i := range heard {
			heard[i] = make([]apiv1.Formats, len(servers))
		}
		step := func(i int) { servers[i] = nextFormats(servers[i], slices.Delete(slices.Clone(heard[i]), i, i+1)) }
		ordered := false
		for range rng.IntN(400) {
			i, j := rng.IntN(len(servers)), rng.IntN(len(servers))
			was := servers[i]
			switch action := rng.IntN(40); {
			case action < 20:
				heard[i][j] = servers[j]
			case action < 34:
				step(i)
			case action < 39:
				clear(heard[i])
				servers[i].Newest = max(was.Consented, old+min(1, rng.IntN(4)))
			case was.Newest == next: // The command's look at the others may be out of date, so none is assumed.
				servers[i].Consented, ordered = next, true
			}
			now := servers[i]
			lacksConsent := slices.ContainsFunc(servers, func(s apiv1.Formats) bool { return s.Consented < now.Format })
			wentBack := now.Format < was.Format || now.Consented < was.Consented
			unasked := now.Consented > now.Newest || (now.Consented == next && !ordered)
			if lacksConsent || wentBack || unasked {
				t.Fatalf("seed %d: server %d went from %+v to %+v among %+v", seed, i, was, now, servers)
			}
		}
		for range 3 {
			for i := range servers {
				servers[i].Newest = next
				copy(heard[i], servers)
				step(i)
			}
		}
		if slices.ContainsFunc(servers, func(s apiv1.Formats) bool { return (s.Format == next) != ordered }) {
			t.Fatalf("seed %d: it was ordered: %t, and the servers end as %+v", seed, ordered, servers)
		}
	}
}
