package program

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
)

// readWithin reads what some tasks have asked for. A histogram takes dozens of times the memory of a float, and only reading shows
// which a series has. So it reads a piece at a time, and fails with cells.ErrTooWide once fewer steps should be taken.
func (f *Frame) readWithin(tasks []*task, through int64) error {
	m := &f.machine
	if !slices.ContainsFunc(tasks, func(t *task) bool { return t.grid.End > t.grid.Start }) {
		return unread(m.source.Read(m.samples, m.after, through))
	}
	defer f.weighSamples(tasks)
	var bytes int64
	for first, end := 0, 0; first < len(m.after); first = end {
		end = m.endOfPiece(first, through)
		if err := m.readPiece(first, end, through); err != nil {
			return unread(err)
		}
		for i := first; i < end; i++ {
			bytes += histogramBytes(m.samples[i].Histograms)
		}
		if !f.passes[0].Sheet.HoldSamples(bytes) {
			return cells.ErrTooWide
		}
	}
	return nil
}

// endOfPiece returns the series before which one ends. Each read passes over all the series, so a piece is long enough to be worth that.
func (l *loader) endOfPiece(first int, through int64) (end int) {
	const leastSamples = 1 << 16
	left := int64(max(leastSamples, 8*len(l.after))) * usualInterval
	for end = first; end < len(l.after) && left > 0; end++ {
		left -= through - min(l.after[end], through)
	}
	return end
}

func (l *loader) readPiece(first, end int, through int64) error {
	all := len(l.after)
	if end-first == all {
		return l.source.Read(l.samples, l.after, through)
	}
	l.piece = slices.Grow(l.piece[:0], all)[:all]
	l.pieceAfter = slices.Grow(l.pieceAfter[:0], all)[:all]
	for i := range l.pieceAfter {
		l.pieceAfter[i] = math.MaxInt64
	}
	copy(l.pieceAfter[first:end], l.after[first:end])
	copy(l.piece[first:end], l.samples[first:end])
	err := l.source.Read(l.piece, l.pieceAfter, through)
	copy(l.samples[first:end], l.piece[first:end])
	clear(l.piece[first:end])
	return err
}

func (f *Frame) weighSamples(tasks []*task) {
	for _, t := range tasks {
		var bytes int64
		for _, i := range f.program.seriesOf(t.binding) {
			bytes += histogramBytes(f.machine.samples[i].Histograms)
		}
		t.patch.SampleBytes = max(t.patch.SampleBytes, bytes)
	}
}

// histogramBytes counts them twice, since the engine's results may be as large.
func histogramBytes(points []promql.HPoint) (bytes int64) {
	for _, p := range points {
		bytes += 2 * int64(p.H.Size())
	}
	return bytes
}
