package summary

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func FuzzTheBriefEncodingLosesNothing(f *testing.F) {
	fromSeeds(f, 1000, func(t *testing.T, rng *rand.Rand) {
		kind, samples := pick(rng, Sum, Sum, Min, Max, Value, pick(rng, allKinds...)), anySamples(rng)
		want := stateOf(kind, samples[:min(len(samples), pick(rng, 1, 3, 1000))])
		brief := want.AppendBrief(nil)
		got := floatState(Max, 1)
		if err := got.SetBrief(kind, brief); err != nil || !bytes.Equal(got.AppendTo(nil), want.AppendTo(nil)) {
			t.Fatalf("%x went by way of %x to %x: %v", want.AppendTo(nil), brief, got.AppendTo(nil), err)
		}
		for range 20 {
			bad := bytes.Clone(brief[:1+rng.IntN(len(brief))])
			bad[rng.IntN(min(len(bad), pick(rng, 3, 1000)))] = byte(rng.Uint32())
			if got.SetBrief(kind, bad) == nil {
				readAll(got)
				mustMerge(t, stateOf(kind, nil), got.AppendTo(nil))
			}
		}
	})
}
