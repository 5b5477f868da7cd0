package segment

import (
	"hash/crc32"
	"slices"

	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/wire/codec"
)

// A Cursor goes through one series after another of a bundle in a segment, and reads from the file only
// what their synopses do not tell. It holds memory for reuse. Damage is an error, for Read to look into.
type Cursor struct {
	chunk.Cursor

	base     int64
	wanted   bundle.Slots
	slot     int
	synopses []byte
	synopsis [bundle.Size]struct{ start, end uint32 }
	lastRead lastRead
	places   []place // of the wanted series, once one has been needed
}

// Start points a cursor at some of a bundle's series, and reports whether any has samples here in a span.
func (s *Segment) Start(c *Cursor, id bundle.ID, wanted bundle.Slots, span bundle.Span) (found bool, _ error) {
	i, found := s.find(id)
	if !found || s.parts[i].Slots&wanted == 0 || !s.parts[i].Span.Overlaps(span) {
		return false, nil
	}
	p, start := &s.parts[i], s.synopsesAt(i)
	c.base = s.base
	c.wanted = p.Slots & wanted
	c.places = c.places[:0]
	c.synopses = c.synopses[:0]
	c.lastRead = lastRead{file: s.file, part: p, data: c.lastRead.data[:0]}
	if p.Start-start < crc32.Size {
		return true, nil
	}
	c.synopses = slices.Grow(c.synopses, int(p.Start-start))[:p.Start-start]
	if _, err := s.file.ReadAt(c.synopses, start); err != nil {
		return false, err
	}
	r := codec.NewDecoder(c.synopses)
	sum := r.Take(crc32.Size)
	for slot := range p.Slots.All() {
		size, end := len(r.Bytes()), len(c.synopses)-r.Len()
		c.synopsis[slot].start = uint32(end - size)
		c.synopsis[slot].end = uint32(end)
	}
	return true, check(c.synopses[crc32.Size:], order.Uint32(sum))
}

func (s *Segment) synopsesAt(part int) int64 {
	if part == 0 {
		return 0
	}
	return s.parts[part-1].End
}

// Front returns where in the file a bundle's synopses and directory are, if it has wanted series here.
func (s *Segment) Front(id bundle.ID, wanted bundle.Slots) (start, end int64) {
	i, found := s.find(id)
	if !found || s.parts[i].Slots&wanted == 0 {
		return 0, 0
	}
	return s.synopsesAt(i), s.parts[i].Start + int64(s.parts[i].Slots.Len()*entryBytes)
}

// Locate returns where in the file the wanted series are. It leaves any error for Select or Advance to meet.
func (c *Cursor) Locate() (start, end int64) {
	c.places, _ = c.lastRead.locate(c.places[:0], c.wanted)
	if len(c.places) == 0 {
		return 0, 0
	}
	return c.lastRead.part.Start + c.places[0].start, c.lastRead.part.Start + c.places[len(c.places)-1].end
}

// Select starts on one of the wanted series.
func (c *Cursor) Select(slot int) error {
	c.slot = slot
	if !c.wanted.Has(slot) {
		c.Next = chunk.Done
		return nil
	} else if o := c.synopsis[slot]; len(c.synopses) > 0 && o.end > o.start {
		return c.Open(c.synopses[o.start:o.end], c.base)
	}
	return c.load()
}

func (c *Cursor) load() (err error) {
	if len(c.places) == 0 {
		if c.places, err = c.lastRead.locate(c.places, c.wanted); err != nil {
			return err
		}
	}
	data, err := c.lastRead.series(c.places[c.wanted.Rank(c.slot):])
	if err != nil {
		return err
	}
	return c.Open(data, c.base)
}

// Advance gives a series the wanted samples up to a time, which is not before Next.
func (c *Cursor) Advance(into *window.Series, through int64) error {
	err := c.Cursor.Advance(into, through)
	if err == chunk.ErrSynopsis {
		if err = c.load(); err == nil {
			err = c.Cursor.Advance(into, through)
		}
	}
	return err
}
