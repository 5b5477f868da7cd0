package shape_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/shape"
)

func TestAListIsValidIfEachOfItsSeriesIs(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func() labels.Labels {
		var some []labels.Label
		for range rng.IntN(3) {
			some = append(some, labels.Label{Name: string(rune('a' + rng.IntN(8))), Value: "x"})
		}
		return labels.New(some...)
	}
	isInvalid := func(l labels.Labels) bool {
		_, twice := l.HasDuplicateLabelNames()
		return twice || l.IsEmpty()
	}
	var check shape.Checker
	for range 500 {
		shapes := []labels.Labels{draw(), draw(), draw()}
		for range 10 {
			list := shape.NewList(draw(), shapes[:rng.IntN(4)])
			if got := check.IsValid(list); got == slices.ContainsFunc(list.All(), isInvalid) {
				t.Fatalf("%v is valid: %t", list.All(), got)
			}
		}
	}
}
