package overlay

import (
	"sync"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

const blockPoints = 8 << 10

var blocks = sync.Pool{New: func() any { return new([blockPoints]promql.FPoint) }}

// An arena lends the memory for points that are given up together. A nil one leaves them to the garbage collector.
type arena struct {
	taken []*[blockPoints]promql.FPoint
	free  []promql.FPoint // the rest of the last block
}

func (a *arena) take(points int) []promql.FPoint {
	if a == nil || points > blockPoints {
		return make([]promql.FPoint, 0, points)
	}
	if points > len(a.free) {
		block := blocks.Get().(*[blockPoints]promql.FPoint)
		a.taken = append(a.taken, block)
		a.free = block[:]
	}
	room := a.free[:0:points]
	a.free = a.free[points:]
	return room
}

func (a *arena) release() {
	for _, block := range a.taken {
		blocks.Put(block)
	}
	*a = arena{}
}

// pointsOf copies the samples that a query reads.
func (a *arena) pointsOf(samples []promql.Sample, reads batch.Span) promql.Series {
	samples = within(samples, reads)
	series := promql.Series{Floats: a.take(len(samples))}
	for _, s := range samples {
		if s.H == nil {
			series.Floats = append(series.Floats, promql.FPoint{T: s.T, F: s.F})
		} else {
			series.Histograms = append(series.Histograms, promql.HPoint{T: s.T, H: s.H})
		}
	}
	return series
}
