package ruler

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
	"vouch/internal/ruler/whatif/whatiftest"
)

// An unreliableHost has noisy values, and is by turns healthy, silent and failing.
type unreliableHost struct {
	rng          *rand.Rand
	name         string
	every, until int64 // in seconds
	state        string
	served, free int
}

func (h *unreliableHost) scrape(second int64) string {
	before := h.state
	if second >= h.until {
		h.state = oneOf(h.rng, "", "", "silent", "failing")
		h.until = second + oneOf[int64](h.rng, 10, 30, 70, 200, 700)
	}
	h.served += h.rng.IntN(100)
	h.free -= h.rng.IntN(10) - 2
	const text = "up{instance=%q} %d\nopen{instance=%[1]q} %[3]v\nserved{instance=%[1]q} %[4]v\nfree{instance=%[1]q} %[5]v"
	switch {
	case h.state == "":
		return fmt.Sprintf(text, h.name, 1, h.rng.IntN(20), h.served, h.free)
	case h.state == "silent":
		return ""
	case before == "":
		return fmt.Sprintf(text, h.name, 0, "stale", "stale", "stale")
	}
	return fmt.Sprintf("up{instance=%q} 0", h.name)
}

// A rule that catches up, and a recording rule, ask for many steps at once.
func FuzzAReadingIsTheSameAtAStepWhateverElseIsAsked(f *testing.F) {
	for seed := range uint64(2) {
		f.Add(seed)
	}
	f.Add(uint64(133)) // A target falls silent while it fails, and a step reads only the silence.
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		rig := querytest.New(t, 2, epoch)
		hosts := make([]unreliableHost, 5)
		for i := range hosts {
			hosts[i] = unreliableHost{rng: rng, name: fmt.Sprint("h", i), every: oneOf[int64](rng, 5, 15, 60), until: 200, free: 5000}
		}
		for second := int64(5); second <= 1800; second += 5 {
			rig.Advance(5 * time.Second)
			for i := range hosts {
				if second%hosts[i].every != 0 {
					continue
				}
				if text := hosts[i].scrape(second); text != "" {
					rig.Push(querytest.Series(t, rig.Now()-rng.Int64N(40), 0, text)...)
				}
			}
		}
		e := whatif.New(rig.Engine)
		all := engine.Grid{Start: epoch + 200_000, End: epoch + 1700_000, Step: 13_000}
		for _, expr := range []string{`open`, `sum_over_time(open[70s])`, `rate(served[2m])`, `changes(open[3m])`, `deriv(free[2m])`,
			`free - free offset 4m`, `open * up`, `rate(served[2m]) * avg_over_time(up[2m])`} {
			for _, kind := range []reading.Kind{reading.Gone, reading.CarriedOn} {
				ask := func(g engine.Grid) querytest.Numbers {
					a := must(whatiftest.Ask(t, e, kind, expr, g, querytest.From(certificate.Exact)))
					return querytest.Flatten(a.Value)
				}
				alone := querytest.Numbers{}
				for at := all.Start; at <= all.End; at += all.Step {
					maps.Copy(alone, ask(querytest.At(at)))
				}
				together := ask(all)
				if places := together.Differences(alone, 1e-9); len(places) > 0 {
					t.Errorf("seed %d: %s in reading %d differs in %d places: %s", seed, expr, kind, len(places), together.Describe(alone, places[0]))
				}
			}
		}
	})
}
