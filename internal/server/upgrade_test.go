package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"vouch/internal/wire/apiv1"
)

// Servers hear each other late or not at all, and go back or forward at any time that their folders allow. A kill
// loses only what a server has heard, since it saves each step before it tells of it. A minority at a time comes back with older data.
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
		skips := func(f apiv1.Formats) bool { return f.Skips }
		for range rng.IntN(400) {
			i, j := rng.IntN(len(servers)), rng.IntN(len(servers))
			was := servers[i]
			switch action := rng.IntN(40); {
			case action < 20:
				heard[i][j] = servers[j]
			case action < 32:
				step(i)
			case action < 34:
				// What others have heard of an earlier one counts, until they hear it again.
				isOld := func(k int) bool {
					return k == i || servers[k].Skips || slices.ContainsFunc(heard, func(h []apiv1.Formats) bool { return h[k].Skips })
				}
				olds := 0
				for k := range servers {
					if isOld(k) {
						olds++
					}
				}
				if was.Consented == old && 2*olds <= len(servers) {
					clear(heard[i])
					servers[i].Newest, servers[i].Skips = next, true
				}
			case action < 39:
				clear(heard[i])
				servers[i].Newest = max(was.Consented, old+min(1, rng.IntN(4)))
				servers[i].Skips = was.Skips && servers[i].Newest == next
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
		if slices.ContainsFunc(servers, func(s apiv1.Formats) bool { return (s.Format == next) != ordered }) || slices.ContainsFunc(servers, skips) {
			t.Fatalf("seed %d: it was ordered: %t, and the servers end as %+v", seed, ordered, servers)
		}
	}
}

// A majority has data from before the last release. The others have too, or are empty, or are down.
func TestAClusterThatSkipsAReleaseNeedsNoOrder(t *testing.T) {
	const old, next = 8, 9
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		servers := slices.Repeat([]apiv1.Formats{{Format: old, Consented: old, Newest: next, Skips: true}}, 1+rng.IntN(5))
		for i := len(servers)/2 + 1; i < len(servers); i++ {
			servers[i] = []apiv1.Formats{servers[i], {Format: old, Consented: old, Newest: next}, {}}[rng.IntN(3)]
		}
		step := func(i int, hears func() bool) {
			others := slices.Delete(slices.Clone(servers), i, i+1)
			for j := range others {
				if !hears() {
					others[j] = apiv1.Formats{}
				}
			}
			if isHeard(servers[i]) {
				servers[i] = nextFormats(servers[i], others)
			}
		}
		for range rng.IntN(10) {
			step(rng.IntN(len(servers)), func() bool { return rng.IntN(3) == 0 })
		}
		for n := range 3 * len(servers) {
			step(n%len(servers), func() bool { return true })
		}
		if slices.ContainsFunc(servers, func(s apiv1.Formats) bool { return isHeard(s) && (s.Format != next || s.Skips) }) {
			t.Fatalf("seed %d: the servers end as %+v", seed, servers)
		}
	}
}
