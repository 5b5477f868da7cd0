package format7

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

func bit(b bool) byte {
	if b {
		return 1
	}
	return 0
}

func putTimes(e *encoding.Encbuf, base int64, times ...int64) {
	for _, t := range times {
		e.PutVarint64(t - base)
	}
}

func readTimes(d *codec.Decoder, base int64, times ...*int64) {
	for _, t := range times {
		*t = base + d.Varint64()
	}
}

func readLane(d *codec.Decoder) Lane { return Lane(d.UpTo(publish.MaxLanes - 1)) }

// Encode writes what Decode needs. Equal splices give equal bytes.
func (s *Splice) Encode(e *encoding.Encbuf) {
	s.schedule.Encode(e)
	e.PutVarint64(s.due)
	e.PutUvarint(len(s.rivals))
	for _, set := range s.rivals {
		e.PutUvarint64(uint64(set))
	}
	keys := slices.Sorted(maps.Keys(s.groups))
	e.PutUvarint(len(keys))
	for _, key := range keys {
		s.groups[key].encode(e)
	}
	e.PutUvarint(len(s.columns))
	for i := range s.columns {
		c := &s.columns[i]
		if c.group == nil {
			e.PutUvarint(0)
			continue
		}
		place, _ := slices.BinarySearch(keys, c.group.key)
		e.PutUvarint(place + 1)
		c.encode(e)
	}
	e.PutUvarint(len(s.open))
	for _, i := range slices.Sorted(maps.Keys(s.open)) {
		e.PutUvarint32(uint32(i))
		putTimes(e, 0, s.open[i].From, s.open[i].To)
	}
	e.PutUvarint(len(s.births))
	for _, b := range s.births {
		e.PutBE64(b.group.key)
		e.PutByte(byte(b.lane))
		e.PutVarint64(b.t)
	}
}

// Decode reads a Splice, and leaves any error in d. It asks nothing of source.
func Decode(d *codec.Decoder, source Source, columns int, shared *publish.Rivals) *Splice {
	s := newSplice(source, shared, publish.DecodeSchedule(d), columns)
	due := d.Varint64()
	for range d.UpTo(publish.MaxLanes) {
		s.rivals = append(s.rivals, laneSet(d.Uvarint64()))
	}
	var groups []*group
	for range d.Count() {
		g := decodeGroup(d)
		groups = append(groups, g)
		s.groups[g.key] = g
	}
	for i := range int32(d.UpTo(uint64(columns))) { // Format 6 left out the last ones if they were unsent.
		if place := d.UpTo(uint64(len(groups))); place > 0 {
			s.enter(i, groups[place-1].key)
			s.decodeColumn(d, i)
		}
	}
	for range d.Count() {
		if i := d.Uvarint(); d.Require(uint(i) < uint(len(s.columns))) {
			s.open[int32(i)] = batch.Span{From: d.Varint64(), To: d.Varint64()}
		}
	}
	for range d.Count() {
		if b := (birth{s.groups[d.Be64()], readLane(d), d.Varint64()}); d.Require(b.group != nil) {
			s.births = append(s.births, b)
		}
	}
	s.due = due
	return s
}

func (g *group) encode(e *encoding.Encbuf) {
	e.PutBE64(g.key)
	e.PutUvarint(len(g.writers))
	for _, w := range g.writers {
		e.PutByte(byte(w.lane))
		e.PutByte(bit(w.leads))
		putTimes(e, 0, w.first, w.last, w.interval)
	}
}

func decodeGroup(d *codec.Decoder) *group {
	g := &group{key: d.Be64()}
	for range d.Count() {
		w := writer{lane: readLane(d), leads: d.Byte() != 0}
		readTimes(d, 0, &w.first, &w.last, &w.interval)
		g.writers = append(g.writers, w)
	}
	return g
}

func (c *column) encode(e *encoding.Encbuf) {
	e.PutByte(byte(c.owner))
	e.PutByte(bit(c.ended) | bit(c.urgent)<<1)
	e.PutUvarint32(uint32(c.widest))
	putTimes(e, 0, c.last)
	putTimes(e, c.last, c.first, c.since, c.former)
	e.PutUvarint(len(c.tracks))
	for _, t := range c.tracks {
		e.PutByte(byte(t.lane))
		putTimes(e, c.last, t.first, t.last, t.since, t.closed, t.claimed)
	}
	e.PutUvarint(len(c.breaks))
	for _, b := range c.breaks {
		putTimes(e, c.last, b.From, b.To)
	}
	e.PutUvarint(len(c.waiting))
	for _, w := range c.waiting {
		e.PutByte(byte(w.lane))
		e.PutByte(bit(w.marker) | bit(w.holds)<<1)
		e.PutUvarint32(uint32(w.short))
		putTimes(e, c.last, w.t, w.arrived, w.due)
	}
}

func (s *Splice) decodeColumn(d *codec.Decoder, i int32) {
	c := &s.columns[i]
	c.owner = Lane(d.UpTo(uint64(nobody)))
	flags := d.Byte()
	c.ended = flags&1 != 0
	if flags&2 != 0 {
		s.hurry(i)
	}
	c.widest = int32(d.Uvarint32())
	readTimes(d, 0, &c.last)
	readTimes(d, c.last, &c.first, &c.since, &c.former)
	c.tracks = make([]track, d.Count())
	for j := range c.tracks {
		t := &c.tracks[j]
		t.lane = readLane(d)
		readTimes(d, c.last, &t.first, &t.last, &t.since, &t.closed, &t.claimed)
	}
	for range d.Count() {
		var b batch.Span
		readTimes(d, c.last, &b.From, &b.To)
		c.breaks = append(c.breaks, b)
	}
	for range d.Count() {
		w := wait{lane: readLane(d)}
		flags := d.Byte()
		w.marker = flags&1 != 0
		w.holds = flags&2 != 0
		w.short = int32(d.Uvarint32())
		readTimes(d, c.last, &w.t, &w.arrived, &w.due)
		s.insert(i, w)
	}
}
