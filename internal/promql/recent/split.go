package recent

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql"
)

// splitByScrapes appends a band for each set of some columns that have the same new samples.
func (r *Reader) splitByScrapes(dst []band, c *band, columns []int32) []band {
	samplesOf := func(column int32) []promql.FPoint { return r.samples[c.series[column]].Floats }
	slices.SortStableFunc(columns, func(a, b int32) int { return cmp.Compare(hashOfScrapes(samplesOf(a)), hashOfScrapes(samplesOf(b))) })
	for len(columns) > 0 {
		n := 1
		for n < len(columns) && sameScrapes(samplesOf(columns[0]), samplesOf(columns[n])) {
			n++
		}
		dst = append(dst, r.project(c, columns[:n]))
		columns = columns[n:]
	}
	return dst
}

// project returns a band that has some of another's columns, which are in order. It takes over their running sums.
func (r *Reader) project(c *band, columns []int32) band {
	part := *c
	part.series = pick(c.series, columns)
	part.floats = make([]float64, 0, len(c.floats)/len(c.series)*len(columns))
	for values := range slices.Chunk(c.floats, len(c.series)) {
		for _, column := range columns {
			part.floats = append(part.floats, values[column])
		}
	}
	part.resets = nil
	for _, reset := range c.resets {
		if column, kept := slices.BinarySearch(columns, reset.column); kept {
			reset.column = int32(column)
			part.resets = append(part.resets, reset)
		}
	}
	narrow := func(cursors ...*cursor) {
		for _, at := range cursors {
			at.values = at.values / int32(len(c.series)) * int32(len(columns))
		}
	}
	narrow(&part.newest, &part.previous, &part.near.written)
	part.sliders = slices.Clone(c.sliders)
	for i := range part.sliders {
		s := &part.sliders[i]
		narrow(&s.start, &s.end)
		if s.running != nil {
			s.running = pick(s.running, columns)
		}
		if s.far != nil {
			s.far = new(*s.far)
			narrow(&s.far.written)
			r.projectTrack(&part, &s.far.track, len(c.series), columns)
		}
	}
	r.projectTrack(&part, &part.near, len(c.series), columns)
	return part
}

func pick[T any](all []T, places []int32) []T {
	picked := make([]T, len(places))
	for n, i := range places {
		picked[n] = all[i]
	}
	return picked
}

// projectTrack gives a new band's track a queue of its own, with some columns of rows that have a width. No value's bytes depend on another column.
func (r *Reader) projectTrack(part *band, k *track, width int, columns []int32) {
	cursors := part.cursorsOn(make([]*cursor, 0, 16), k)
	slices.SortFunc(cursors, func(a, b *cursor) int { return cmp.Compare(a.next, b.next) })
	rows := r.rows[:0]
	for at := 0; ; {
		for ; len(cursors) > 0 && int(cursors[0].next) == at; cursors = cursors[1:] {
			cursors[0].next = int32(len(rows))
		}
		if at == len(k.queue) {
			break
		}
		_, scrapes, values := decodeHead(k.queue, at)
		rows = append(rows, k.queue[at:values]...)
		at = values
		for column, rest := 0, columns; column < width && scrapes > 0; column++ {
			end := endOfValue(k.queue, at)
			if len(rest) > 0 && int(rest[0]) == column {
				rows = append(rows, k.queue[at:end]...)
				rest = rest[1:]
			}
			at = end
		}
	}
	r.rows = rows
	k.queue = slices.Clone(rows)
}
