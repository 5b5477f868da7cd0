package shape

import (
	"math"

	"github.com/prometheus/common/model"
)

// Metrics is a set of metric names in 32 bytes, which may seem to have others too. Side by side for all producers,
// they spare a new selector the cache misses of a look at each. The zero value is empty.
type Metrics [4]uint64

// AnyMetric has them all.
var AnyMetric = Metrics{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}

// OneMetric returns the set of a name, or AnyMetric for "".
func OneMetric(name string) (m Metrics) {
	if name == "" {
		return AnyMetric
	}
	m.add(name)
	return m
}

func (m *Metrics) add(name string) {
	hash := hashOf(name)
	m[hash/64] |= 1 << (hash % 64)
}

// Add takes those of a list's series, from a place on.
func (m *Metrics) Add(l List, from int) {
	for i := from; i < l.Len(); i++ {
		m.add(l.Get(i, model.MetricNameLabel))
	}
}

// Meets reports whether two sets may have a name in common.
func (m *Metrics) Meets(o Metrics) bool { return m[0]&o[0]|m[1]&o[1]|m[2]&o[2]|m[3]&o[3] != 0 }
