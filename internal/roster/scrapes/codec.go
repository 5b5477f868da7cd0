package scrapes

import (
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Encode writes the lane's facts. Equal lanes give equal bytes.
func (l *Lane) Encode(e *encoding.Encbuf) {
	const hasNewest = true // Format 6 left it to be worked out.
	putFlags(e, l.Attested, l.feeds, hasNewest)
	e.PutVarint64(l.newest)
	e.PutVarint64(l.sealed)
	e.PutUvarint(len(l.targets))
	for _, t := range l.targets {
		e.PutVarint64(int64(t.up))
		e.PutUvarint64(t.feed)
		putFlags(e, t.bound, t.unsaved, len(t.stated) > 0)
		if len(t.stated) > 0 {
			t.stated.encode(e)
		}
		e.PutUvarint64(batch.PackOrigin(t.origin, t.program))
		e.PutVarint64(t.givenUp)
		t.turns.encode(e)
	}
	e.PutUvarint(len(l.counts))
	for _, n := range l.counts {
		e.PutUvarint(int(n.column))
		n.stated.encode(e)
	}
	e.PutUvarint(len(l.words))
	for _, w := range l.words {
		e.PutVarint64(w.at)
		e.PutVarint64(w.until)
	}
	e.PutUvarint(len(l.whole))
	for _, span := range l.whole {
		e.PutVarint64(span.From)
		e.PutVarint64(span.To)
	}
	paused := l.pauses.columns()
	e.PutUvarint(len(paused))
	var last pause // Series mostly stop together, so each pause is given by how it differs from the one before.
	for _, c := range paused {
		e.PutUvarint(int(c))
		e.PutUvarint(len(l.pauses.of(c)))
		for _, p := range l.pauses.of(c) {
			e.PutVarint64(p.Follows - last.Follows)
			e.PutVarint64(p.At - last.At)
			e.PutVarint64(p.Next - last.Next)
			e.PutVarint64(p.until - last.until)
			putFlags(e, p.Proven, p.Inherited, p.Released, p.gone)
			last = p
		}
	}
}

// Decode reads what Encode wrote, for a producer of so many series. A Review must follow.
func (l *Lane) Decode(d *codec.Decoder, columns int) {
	column := func() Column {
		c := d.Uvarint64()
		d.Require(c < uint64(columns))
		return Column(c)
	}
	*l = Lane{allChanged: true}
	var hasNewest bool
	readFlags(d, &l.Attested, &l.feeds, &hasNewest)
	if hasNewest {
		l.newest = d.Varint64()
	}
	l.sealed = d.Varint64()
	for range d.Count() {
		t := target{up: Column(d.Varint64()), feed: d.Uvarint64()}
		var counts bool
		readFlags(d, &t.bound, &t.unsaved, &counts)
		if counts {
			t.stated = decodeTimeline[int32](d)
		}
		t.origin, t.program = batch.ReadOrigin(d)
		t.givenUp = d.Varint64()
		t.turns = decodeTimeline[Outcome](d)
		if d.Require(len(t.turns) > 0 && elsewhere <= t.up && int(t.up) < columns) {
			l.targets = append(l.targets, t)
			l.newest = max(l.newest, t.turns.lastWith(Removed, batch.Forever))
		}
	}
	for range d.Count() {
		l.counts = append(l.counts, count{column(), decodeTimeline[int32](d)})
	}
	for range d.Count() {
		l.words = append(l.words, word{d.Varint64(), d.Varint64()})
	}
	for range d.Count() {
		l.whole = append(l.whole, batch.Span{From: d.Varint64(), To: d.Varint64()})
	}
	var p pause
	for range d.Count() {
		c := column()
		var all []pause
		for range d.Count() {
			p.Follows += d.Varint64()
			p.At += d.Varint64()
			p.Next += d.Varint64()
			p.until += d.Varint64()
			readFlags(d, &p.Proven, &p.Inherited, &p.Released, &p.gone)
			all = append(all, p)
		}
		if d.Require(len(all) > 0) {
			l.adopt(c, all)
		}
	}
	if d.Err() != nil {
		*l = Lane{}
	}
}

func (l timeline[V]) encode(e *encoding.Encbuf) {
	e.PutUvarint(len(l))
	var end int64
	for _, r := range l {
		e.PutVarint64(r.first - end)
		e.PutVarint64(r.last - r.first)
		e.PutUvarint(int(r.gaps))
		e.PutVarint64(int64(r.value))
		e.PutUvarint(int(r.slack))
		end = r.last
	}
}

func decodeTimeline[V ~int32](d *codec.Decoder) (l timeline[V]) {
	var end int64
	for range d.Count() {
		r := run[V]{first: end + d.Varint64()}
		r.last = r.first + d.Varint64()
		r.gaps = int32(d.UpTo(maxGaps))
		r.value = V(d.Varint64())
		r.slack = uint16(d.Uvarint())
		if !d.Require(r.first > l.last() && r.last >= r.first) {
			return nil
		}
		l = append(l, r)
		end = r.last
	}
	return l
}

func putFlags(e *encoding.Encbuf, flags ...bool) {
	var b byte
	for i, set := range flags {
		if set {
			b |= 1 << i
		}
	}
	e.PutByte(b)
}

func readFlags(d *codec.Decoder, flags ...*bool) {
	b := d.Byte()
	for i, flag := range flags {
		*flag = b>>i&1 != 0
	}
}
