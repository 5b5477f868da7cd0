package program

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/recent"
	"vouch/internal/promql/window"
)

// A Source has all the samples of a producer's series, as of some position.
type Source interface {
	recent.Source
	// Aggregate fills into with each of some series in turn, and calls visit. If ok is false, it has to be read.
	Aggregate(series []int32, into *window.Series, visit func(series int32, ok bool)) error
	// Hide takes what came after its position out of samples that were read as of a later one.
	Hide([]promql.Series) error
}

// loadFromAggregates is for a view that reaches far back. It asks the source for just what it needs.
func (m *machine) loadFromAggregates(c *call, o *functionCache) {
	if c.aggregated == nil {
		m.loadFarSamples(c, o)
		return
	}
	far := &m.far
	g := m.grid
	offset := c.use.Offset
	far.Start(c.aggregated, g.Start-offset, g.End-offset, g.Step, c.use.Span)
	far.Recur(offset)
	far.FloatsOnly = true
	m.err = unread(m.source.Aggregate(m.missing, &far.Series, func(series int32, ok bool) {
		if !ok || len(far.Ends) > 0 || !far.Usable() {
			return
		}
		r := nothing // Over weeks most series have come and gone.
		m.points, _ = far.Slide(m.points[:0], offset)
		if len(m.points) > 0 {
			r = m.allocate()
			spread(m.at(r), m.points, g.Start, g.Step)
		}
		o.set(series, r)
		m.watch.spent += aggregatesWeight
	}))
}

// spread puts points in the places of their steps.
func spread(results []float64, points []promql.FPoint, start, step int64) {
	for i := range results {
		results[i] = window.None()
		if len(points) > 0 && points[0].T == start+int64(i)*step {
			results[i] = points[0].F
			points = points[1:]
		}
	}
}

// loadFarSamples is for a function that has no aggregates, such as predict_linear. That is still several times
// faster than leaving the whole expression to the engine, as it does on a longer grid.
func (m *machine) loadFarSamples(c *call, o *functionCache) {
	const longestRead = 6 * 3600_000 // The machine keeps the memory.
	if m.steps > 1 || c.use.Span > longestRead {
		return
	}
	after, through := c.use.At(m.grid.Start)
	m.err = m.read(m.samples, m.missing, after, through)
	m.forgetSamples()
	for i := 0; i < len(m.missing) && m.err == nil; i++ {
		m.loadFromSamples(c, o, m.missing[i])
	}
}

// read gets the samples of some series from the source.
func (l *loader) read(into []promql.Series, series []int32, after, through int64) error {
	l.askNothing()
	for _, i := range series {
		l.after[i] = after
	}
	return unread(l.source.Read(into, l.after, through))
}

func (l *loader) askNothing() {
	l.after = slices.Grow(l.after[:0], l.names.Len())[:l.names.Len()]
	for i := range l.after {
		l.after[i] = math.MaxInt64
	}
}

func unread(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}
