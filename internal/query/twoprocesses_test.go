package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// Two processes that have started together export in the same millisecond at some turns, and in either order at the rest.
func TestTwoResourcesAreAConflictThoughTheirTimesSometimesMeet(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng, s := rand.New(rand.NewPCG(seed, 0)), newScene(t)
			for turn := int64(1575); turn < 30_000; turn += 1000 {
				for _, process := range rng.Perm(2) {
					at := turn + rng.Int64N(2)
					push := arrivals(t, []stint{{series: fmt.Sprint(`x{instance="a"} `, process), from: at, to: at, every: 1, as: batch.Batch{Stream: batch.Stream(1 + process)}}})[0]
					push.at = turn + 5
					s.deliver(push)
					s.Jump(epoch + push.at)
					a, err := s.Ask(`sum(x)`, querytest.At(s.Now()), querytest.MinCoverage(0))
					if turn > 5000 && (err != nil || a.Certificate.Producers.AbsentCount == 0) {
						t.Fatalf("at %d, the sum is a clean %v (%v)", turn, a.Value, err)
					}
				}
			}
		})
	}
}
