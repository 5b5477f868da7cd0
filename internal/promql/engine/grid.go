package engine

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// A Grid is the times at which an expression is evaluated, in Unix milliseconds. Step is 0 for an
// instant query, whose Start and End are equal. End need not be on a step.
type Grid struct{ Start, End, Step int64 }

// Len is the number of steps.
func (g Grid) Len() int {
	switch {
	case g.End < g.Start:
		return 0
	case g.Step == 0:
		return 1
	}
	return int((g.End-g.Start)/g.Step) + 1
}

// At is the time of step i.
func (g Grid) At(i int) int64 { return g.Start + int64(i)*g.Step }

// index is the inverse of At.
func (g Grid) index(t int64) int {
	if g.Step == 0 {
		return 0
	}
	return int((t - g.Start) / g.Step)
}

// check refuses the steps that Prometheus's engine would misdate by centuries, since it counts nanoseconds in 64 bits.
func (g Grid) check() error {
	const farthest = math.MaxInt64 / int64(time.Millisecond)
	if min(g.Start, g.End) < -farthest || max(g.Start, g.End) > farthest {
		return errors.New("PromQL cannot be evaluated before the year 1678 or after 2261; times are in seconds")
	}
	return nil
}

func (g Grid) times() (start, end time.Time, step time.Duration) {
	return time.UnixMilli(g.Start), time.UnixMilli(g.End), time.Duration(g.Step) * time.Millisecond
}

// SubqueryGrid is where the engine evaluates sq.Expr when sq itself, which must be resolved, is
// evaluated on outer. Its End is before its Start if that is nowhere.
func SubqueryGrid(outer Grid, sq *parser.SubqueryExpr) Grid {
	step := cmp.Or(sq.Step.Milliseconds(), SubqueryStep.Milliseconds())
	if outer.Len() == 0 {
		return Grid{Start: outer.Start, End: outer.End, Step: step}
	}
	first, last := outer.Start, outer.At(outer.Len()-1)
	if sq.Timestamp != nil {
		first, last = *sq.Timestamp, *sq.Timestamp
	}
	offset := sq.OriginalOffset.Milliseconds()

	// A subquery's steps are multiples of its step, and its window is open on the left.
	open := first - offset - sq.Range.Milliseconds()
	start := open / step * step
	if start <= open {
		start += step
	}
	return Grid{Start: start, End: last - offset, Step: step}
}
