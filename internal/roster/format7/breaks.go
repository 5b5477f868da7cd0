package format7

import (
	"slices"
	"sort"

	"vouch/internal/wire/batch"
)

// A break is the time for which a published stale marker keeps its series out of answers: until the next published sample.
// Recent breaks are kept, so that the roster can tell what answers show without reading samples, or guessing it from the lanes.

// Breaks returns those of a column, in order. The list is shared. Any that ended before the last ForgetBreaks may be left out.
func (s *Splice) Breaks(i int32) []batch.Span {
	return s.columns[i].breaks
}

// ForgetBreaks drops those that ended before a time.
func (s *Splice) ForgetBreaks(before int64) {
	for i := range s.columns {
		c := &s.columns[i]
		if old := c.breaksBefore(before); old > 0 {
			c.breaks = append([]batch.Span(nil), c.breaks[old:]...)
		}
	}
}

// breaksBefore counts those that ended before a time.
func (c *column) breaksBefore(t int64) int {
	return sort.Search(len(c.breaks), func(n int) bool { return c.breaks[n].To >= t })
}

// endBreak takes the time of any published sample.
func (c *column) endBreak(t int64) {
	if n := c.breaksBefore(t); n < len(c.breaks) && c.breaks[n].From < t-1 {
		c.breaks[n].To = t - 1
	}
}

// beginBreak takes the times of a published marker and of the next sample, which may be batch.Forever.
func (c *column) beginBreak(t, next int64) {
	span := batch.Span{From: t - 1, To: next}
	if next != batch.Forever {
		span.To--
	}
	if n := c.breaksBefore(t); n == len(c.breaks) || c.breaks[n].From != span.From {
		c.breaks = slices.Insert(c.breaks, n, span)
	}
}

// noteSample takes a published sample that has no other after it.
func (c *column) noteSample(t int64, marker bool) {
	if c.breaks != nil {
		c.endBreak(t)
	}
	if marker {
		c.beginBreak(t, batch.Forever)
	}
}

// undoBreak takes the time of a published value, which may have replaced a marker.
func (c *column) undoBreak(t int64) {
	if c.breaks == nil || t > c.last {
		return
	}
	if n := c.breaksBefore(t); n < len(c.breaks) && c.breaks[n].From == t-1 {
		c.breaks = slices.Concat(c.breaks[:n], c.breaks[n+1:])
	}
}
