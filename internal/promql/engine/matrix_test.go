package engine

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

func TestALargeResultIsCopiedInPieces(t *testing.T) {
	const series, steps = 200, 5760
	m := make(promql.Matrix, series)
	for i := range m {
		for step := range steps - i%3*1000 {
			m[i].Floats = append(m[i].Floats, promql.FPoint{T: int64(step), F: float64(i)})
		}
	}
	var copied promql.Matrix
	if pieces := testing.AllocsPerRun(1, func() { copied = copyPoints(slices.Clone(m)) }); pieces < 10 {
		t.Errorf("15 MB were copied in %v pieces, during which nothing can interrupt", pieces)
	}
	for i := range m {
		if !slices.Equal(copied[i].Floats, m[i].Floats) || &copied[i].Floats[0] == &m[i].Floats[0] {
			t.Fatalf("series %d has other points, or not its own", i)
		}
	}
}
