package team

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestASteadyRateIsShownAsItIs(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		every, perSecond := 1+rng.IntN(60), 1+rng.IntN(1e5)
		var r Rate
		for second := range 3600 {
			now := time.Unix(int64(second), 0)
			if second%every == 0 && !r.Overdrawn(2*perSecond, now) {
				r.Use(int64(every * perSecond))
			}
			if shown := r.Lately(now); second > 1800 && math.Abs(shown/float64(perSecond)-1) > 0.11 {
				t.Fatalf("seed %d: %d a second, sent every %d s, is shown as %.0f", seed, perSecond, every, shown)
			}
		}
	}
}

func TestARateThatRefusesIsShownAtItsLimit(t *testing.T) {
	var r Rate
	now := time.Unix(1e9, 0)
	for !r.Overdrawn(100, now) {
		r.Use(1000)
	}
	if during, after := r.Lately(now), r.Lately(now.Add(burst)); during != 100 || after > 30 {
		t.Errorf("it is shown as %v, and as %v a minute later", during, after)
	}
}

func TestTheBusiestGatewayCountsUntilItFallsSilent(t *testing.T) {
	var p peak
	at := func(second int64) time.Time { return time.Unix(1e9+second, 0) }
	p.note(900, at(0))
	for second := int64(1); second < 200; second++ {
		p.note(10, at(second))
		if got := p.highest(at(second)); (second <= 60 && got != 900) || (second >= 120 && got != 10) {
			t.Fatalf("after %d s, the highest is %v", second, got)
		}
	}
}
