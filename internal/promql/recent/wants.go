package recent

import (
	"cmp"
	"slices"

	"vouch/internal/promql/window"
)

// Wants say what a store is to be read for. The zero value is ready, and keeps its memory.
type Wants struct {
	all []want

	// Series that have the same uses are in one class. Class 0 has none.
	classOf []int32
	classes []class
	uses    []window.Use
}

type want struct {
	use    window.Use
	series []int32
	step   int64
}

type class struct {
	uses     []window.Use
	grain    int64 // each step at which any of its series is read is a multiple of this
	extended int32 // the last class that was made from it, by one more use
}

// Reset wants nothing.
func (w *Wants) Reset() {
	clear(w.all)
	w.all = w.all[:0]
}

// Add wants a use of some series, at the multiples of a step. It keeps the slice.
func (w *Wants) Add(use window.Use, series []int32, step int64) {
	w.all = append(w.all, want{use, series, step})
}

// classify sorts so many series into classes.
func (w *Wants) classify(series int) {
	w.classOf = append(w.classOf[:0], make([]int32, series)...)
	w.classes = append(w.classes[:0], class{})
	w.uses = w.uses[:0]
	slices.SortFunc(w.all, func(a, b want) int {
		return cmp.Or(cmp.Compare(a.use.Kind, b.use.Kind), cmp.Compare(a.use.Span, b.use.Span), cmp.Compare(a.use.Offset, b.use.Offset))
	})
	for _, one := range w.all {
		for _, i := range one.series {
			w.classOf[i] = w.extend(w.classOf[i], one.use)
		}
	}
	for _, one := range w.all {
		for _, i := range one.series {
			if c := &w.classes[w.classOf[i]]; c.grain != one.step {
				c.grain = gcd(c.grain, one.step)
			}
		}
	}
}

// extend returns the class that has those of another and one more use, which sorts last.
func (w *Wants) extend(from int32, use window.Use) int32 {
	for _, known := range [...]int32{from, w.classes[from].extended} {
		if uses := w.classes[known].uses; len(uses) > 0 && uses[len(uses)-1] == use {
			return known
		}
	}
	start := len(w.uses)
	w.uses = append(append(w.uses, w.classes[from].uses...), use)
	w.classes[from].extended = int32(len(w.classes))
	w.classes = append(w.classes, class{uses: w.uses[start:]})
	return w.classes[from].extended
}

// countClasses counts those that have a series.
func (w *Wants) countClasses() (n int) {
	seen := make([]bool, len(w.classes))
	for _, class := range w.classOf {
		if !seen[class] {
			seen[class] = true
			n++
		}
	}
	return n
}
