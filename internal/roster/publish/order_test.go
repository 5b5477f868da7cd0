package publish_test

import (
	"math/rand/v2"
	"testing"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A target gathers its metrics side by side. So a slow scrape can read one counter before the other replica does, and another after.
func TestOverlappingScrapesFakeNoResetOfAnUntypedCounter(t *testing.T) {
	const sure, untyped = 1, 2
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 4))
		phase, step := 6+rng.Int64N(3), []int64{1, 30, 70, 500}[seed%4]
		count := func(read int64) float64 { return float64((read - 209 + 100*step) / step) } // It always rises at 209.
		var all []message
		scrape := func(lane publish.Lane, t, takes int64) {
			for i, v := range []float64{1, float64(t), count(t + takes)} {
				all = append(all, message{(t + takes) * second, lane, int32(i), publish.Sample{T: t * second, F: v}})
			}
		}
		scrape(0, 30, 9) // It is the owner.
		for t := int64(40); t < 300; t += 10 {
			if t <= 200 {
				scrape(0, t, 9)
			}
			scrape(1, t+phase, 0)
		}
		p := newProducer(named("up"), named("cpu_total"), named("packets"))
		p.restart = seed%3 == 0
		var faked batch.Span
		p.afterRecord = func() {
			for _, fall := range publish.Falls(p.published(untyped)) {
				if p.mayPage(untyped, fall.To) {
					faked = fall
				}
			}
		}
		p.play(all)
		if faked != (batch.Span{}) {
			t.Errorf("seed %d: a clean answer has a reset in %v", seed, faked)
		} else if !p.isClean(sure, 250*second) || !p.isClean(untyped, 250*second) {
			t.Errorf("seed %d: %v is named", seed, p.named())
		}
	}
}
