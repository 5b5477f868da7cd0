package window

import (
	"math"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/summary"
)

// A Running is a sum, a count or an extreme of a window that slides. Samples leave it in the order in which they entered.
// The zero value is empty.
type Running struct {
	total summary.Total
	// For an extreme, these are that and its copies. They are far below zero if the window has both zeros, of which the older counts.
	// For changes and resets, they are the last sample that has entered, and those since the last that has left.
	value float64
	count int
	left  float64
}

// Enter takes a sample in. The Running must be empty, or must not have been Unsure since it was.
func (r *Running) Enter(k Kind, f float64) {
	switch k {
	case Total, Mean:
		r.total.Add(f)
	case Changes, Resets:
		r.count += k.between(r.value, f)
		r.value = f
	case Least:
		r.enterExtreme(f, f < r.value)
	case Greatest:
		r.enterExtreme(f, f > r.value)
	}
}

func (r *Running) enterExtreme(f float64, exceeds bool) {
	switch {
	case exceeds || r.count == 0 || math.IsNaN(r.value):
		r.value = f
		r.count = 1
	case f != r.value:
	case math.Signbit(f) == math.Signbit(r.value):
		r.count++
	default:
		r.count = math.MinInt / 2
	}
}

// between counts the changes or the resets from one sample to the next.
func (k Kind) between(from, to float64) int {
	var a Aggregate
	a.step(from, to)
	if k == Resets {
		return int(a.Resets)
	}
	return int(a.Changes)
}

// Leave takes the oldest sample out.
func (r *Running) Leave(k Kind, f float64) {
	switch k {
	case Total, Mean:
		r.total.Remove(f)
	case Changes, Resets:
		r.count -= k.between(r.left, f)
		r.left = f
	case Least, Greatest:
		if f == r.value || math.IsNaN(r.value) {
			r.count--
		}
	}
}

// Unsure reports whether its extreme may have left. It must then be emptied, and the window's samples entered again.
func (r *Running) Unsure(k Kind) bool { return k.IsExtreme() && r.count <= 0 }

// Value returns the result for a window of one or more samples, given the oldest of those.
func (r *Running) Value(k Kind, samples int, oldest float64) float64 {
	switch k {
	case Total:
		return r.total.Over(1)
	case Mean:
		return r.total.Over(uint64(samples))
	case Samples:
		return float64(samples)
	case Changes, Resets:
		return float64(r.count - k.between(r.left, oldest))
	}
	return r.value
}

// A Slider moves a Running along the samples of one series. The zero value is before the first.
type Slider struct {
	running  Running
	from, to int
}

// To returns the result for points[from:to], which are some, and not before those of the last call. It also counts the samples that it has had to take in.
func (s *Slider) To(k Kind, points []promql.FPoint, from, to int) (result float64, entered int) {
	overlaps := from < s.to
	if overlaps {
		entered = s.enter(k, points[s.to:to])
		for _, p := range points[s.from:from] {
			s.running.Leave(k, p.F)
		}
	}
	if !overlaps || s.running.Unsure(k) {
		s.running = Running{}
		entered = s.enter(k, points[from:to])
	}
	s.from = from
	s.to = to
	return s.running.Value(k, to-from, points[from].F), entered
}

func (s *Slider) enter(k Kind, points []promql.FPoint) int {
	for _, p := range points {
		s.running.Enter(k, p.F)
	}
	return len(points)
}
