package window

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// A Use is what is made of a series at each step t, from its samples in (t-Offset-Span, t-Offset].
type Use struct {
	Kind         Kind
	Span, Offset int64
}

// At returns the window of a step.
func (u Use) At(step int64) (after, through int64) { return step - u.Offset - u.Span, step - u.Offset }

// A Kind is a function whose step can cost the same for any window, or else says which samples another needs.
type Kind uint8

// The kinds.
const (
	Whole   Kind = iota // Every sample.
	LastTwo             // The newest two.
	Instant             // An instant selector, whose window is the lookback.
	Rate
	Increase
	Delta
	Total
	Mean
	Samples
	Changes
	Resets
	Least
	Greatest
)

var kinds = map[string]Kind{
	"": Instant, "rate": Rate, "increase": Increase, "delta": Delta,
	"sum_over_time": Total, "avg_over_time": Mean, "min_over_time": Least, "max_over_time": Greatest,
	"count_over_time": Samples, "changes": Changes, "resets": Resets,
	"irate": LastTwo, "idelta": LastTwo, "last_over_time": LastTwo, "present_over_time": LastTwo,
}

// KindOf returns that of a function over a range. The one with no name is an instant selector.
func KindOf(function string) Kind { return kinds[function] }

// NeedsSamples reports whether the samples must be handed to Prometheus's own function.
func (k Kind) NeedsSamples() bool { return k <= LastTwo }

// IsSlope reports whether a Slope gives the result.
func (k Kind) IsSlope() bool { return Rate <= k && k <= Delta }

// OfCounter reports whether a fall is a reset.
func (k Kind) OfCounter() bool { return k == Rate || k == Increase }

// IsRunning reports whether a Running gives the result.
func (k Kind) IsRunning() bool { return k >= Total }

// IsExtreme reports whether that Running can become Unsure.
func (k Kind) IsExtreme() bool { return k >= Least }

// None stands for no value among floats. It is the stale marker, which no function gives.
func None() float64 { return math.Float64frombits(value.StaleNaN) }

// A Slope is the part of rate, increase or delta that follows from the samples' times, which the series of a scrape have in common.
type Slope struct {
	first, last    int64
	after, through int64
	samples        int
	per, factor    float64
	ofCounter      bool
}

// Slope returns that of a step whose window has two or more samples, from a first time to a last.
func (u Use) Slope(step, first, last int64, samples int) Slope {
	s := Slope{first: first, last: last, samples: samples, per: 1, ofCounter: u.Kind.OfCounter()}
	s.after, s.through = u.At(step)
	if u.Kind == Rate {
		s.per = (time.Duration(u.Span) * time.Millisecond).Seconds()
	}
	s.factor = s.extrapolation(0, 0)
	return s
}

// Of returns the result for a series that has risen so much from its oldest value, resets included.
func (s *Slope) Of(oldest, rise float64) float64 {
	if FarFromZero(oldest, rise, s.samples) || !s.ofCounter {
		return rise * s.factor
	}
	return rise * s.extrapolation(oldest, rise)
}

// Factor is what Of multiplies a rise by that is FarFromZero.
func (s *Slope) Factor() float64 { return s.factor }

func (s *Slope) extrapolation(oldest, rise float64) float64 {
	return Extrapolation(promql.FPoint{T: s.first, F: oldest}, s.last, s.samples, rise, s.after, s.through, s.per)
}

// Within returns the points after a time and through another. The points are in order.
func Within(points []promql.FPoint, after, through int64) []promql.FPoint {
	points = points[:Count(points, through)]
	return points[Count(points, after):]
}

// Count counts the points at or before a time. The points are in order.
func Count(points []promql.FPoint, t int64) int {
	lo := 0
	hi := len(points)
	for lo < hi {
		if mid := int(uint(lo+hi) >> 1); points[mid].T <= t {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}
