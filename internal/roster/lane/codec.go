package lane

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// numbers lists the fields that a checkpoint keeps as plain numbers.
func (l *Lane) numbers() []*int64 {
	return []*int64{&l.complete, &l.due, &l.lateSeal, &l.oldest, &l.newest, &l.heard, &l.revived, &l.interval, &l.reviewed, &l.holders, &l.unreviewed, &l.opening.at, &l.opening.heard,
		&l.arrears.origin, &l.arrears.heldUp, &l.arrears.gained, &l.arrears.allowedLag}
}

// Encode writes all that later records depend on. Equal lanes give equal bytes.
func (l *Lane) Encode(e *encoding.Encbuf) {
	e.PutByte(byte(l.Sender.Kind))
	e.PutUvarint32(l.Sender.ID)
	e.PutUvarintStr(l.Name)
	e.PutByte(byte(l.state)<<2 | bit(l.young)<<1 | bit(l.untimed))
	e.PutUvarint(int(l.delay))
	e.PutUvarint(int(l.lateDelay))
	for _, t := range l.numbers() {
		e.PutVarint64(*t)
	}
	if l.stream != nil {
		l.stream.encode(e)
	}
	e.PutUvarint(l.size)
	e.B = l.appendSeries(e.B)
	absence.AppendAll(e, l.absences, nil)
	absence.AppendAll(e, l.omissions, nil)
	l.encodeAway(e)
	l.encodeRhythms(e)
	l.encodeCounts(e)
	e.PutByte(bit(l.confined))
	hasPlace := l.stream != nil && l.stream.place != 0
	e.PutByte(bit(hasPlace)<<7 | bit(l.OwesGoodbye())<<6 | bit(l.retirement.pending)<<5 | bit(l.retirement.at != 0)<<4 | bit(l.arrears.waitEnds != 0)<<3 | bit(l.drain != drain{})<<2 | bit(l.promised != 0)<<1 | bit(l.succeeded))
	if l.drain != (drain{}) {
		e.PutVarint64(l.drain.soonestEnd)
		e.PutVarint64(l.drain.gained)
	}
	if l.promised != 0 {
		e.PutVarint64(l.promised)
	}
	if l.arrears.waitEnds != 0 {
		e.PutVarint64(l.arrears.waitEnds)
	}
	if l.retirement.at != 0 {
		e.PutVarint64(l.retirement.at)
		e.PutUvarint(len(l.retirement.marks))
		for _, t := range l.retirement.marks {
			e.PutVarint64(t)
		}
	}
	if hasPlace {
		e.PutUvarint32(l.stream.place)
	}
	l.scrapes.Encode(e)
}

// appendSeries takes no Encbuf, through which each number would take a copy and a write barrier.
func (l *Lane) appendSeries(dst []byte) []byte {
	var before series
	for place, column := range l.columnsInOrder(make([]int32, 0, 1024)) { // Neighbours are mostly alike.
		s := l.peek(column)
		same := place > 0 && s.isLike(&before)
		dst = binary.AppendVarint(dst, int64(column-before.column)<<1|int64(bit(same)))
		before.column = column
		if same {
			continue
		}
		for _, n := range [...]int64{s.first - before.first, s.last - before.last, int64(s.heard) - int64(before.heard), int64(s.added) - int64(before.added)} {
			dst = binary.AppendVarint(dst, n)
		}
		for _, n := range [...]int32{s.gaps[0], s.gaps[1], s.former, int32(s.delay), int32(s.lastDelay)} {
			dst = binary.AppendUvarint(dst, uint64(uint32(n)))
		}
		dst = append(dst, byte(s.flags), s.alike<<4|bit(s.slow)<<3|byte(s.status))
		before = *s
	}
	return dst
}

// Decode reads a lane of a producer that has its labels, and leaves any error in d.
func Decode(d *codec.Decoder, producer *Common) *Lane {
	sender := evidence.Sender{Kind: evidence.SenderKind(d.UpTo(uint64(evidence.Import))), ID: d.Uvarint32()}
	l := New(producer, sender, d.Text(), 0)
	head := d.Byte()
	l.state = State(head >> 2)
	l.young = head&2 != 0
	l.untimed = head&1 != 0
	d.Require(l.state <= Retired)
	l.delay = centis(d.Uvarint())
	l.lateDelay = centis(d.Uvarint())
	for _, t := range l.numbers() {
		*t = d.Varint64()
	}
	if l.stream != nil {
		l.stream.decode(d)
	}
	var s series
	for range d.Count() {
		s = decodeSeries(d, s)
		isNew := uint(s.column) < uint(l.Labels.Len()) && !l.Has(s.column)
		if !d.Require(isNew && l.isSound(&s)) {
			return l
		}
		l.add(s)
	}
	l.SetAbsences(l.decodeAbsences(d))
	l.omissions = l.decodeAbsences(d)
	l.decodeAway(d)
	l.decodeRhythms(d)
	l.decodeCounts(d)
	l.confined = d.Byte() != 0
	tail := d.Byte()
	l.succeeded = tail&1 != 0
	if tail&64 != 0 && d.Require(l.stream != nil) {
		l.stream.running = true
	}
	if tail&4 != 0 {
		l.drain = drain{d.Varint64(), d.Varint64()}
	}
	if tail&2 != 0 {
		l.promised = d.Varint64()
	}
	if tail&8 != 0 {
		l.arrears.waitEnds = d.Varint64()
	}
	if tail&16 != 0 {
		l.retirement = retirement{at: d.Varint64(), pending: tail&32 != 0}
		for range d.UpTo(maxMarks) {
			l.retirement.mark(d.Varint64())
		}
	}
	if tail&128 != 0 && d.Require(l.stream != nil) {
		l.stream.place = d.Uvarint32()
	}
	l.scrapes.Decode(d, l.Labels.Len())
	l.restoreDerived()
	return l
}

func (l *Lane) decodeAbsences(d *codec.Decoder) []*absence.Absence {
	return absence.ReadAll(d, nil, l.Labels.Len())
}

func (l *Lane) isSound(s *series) bool {
	return s.status <= ended && (l.collector() != nil || s.has(unsealed) && !s.has(stamped))
}

func decodeSeries(d *codec.Decoder, before series) (s series) {
	head := d.Varint64()
	s.column = before.column + int32(head>>1)
	if same := head&1 != 0; same {
		before.column = s.column
		return before
	}
	s.first = before.first + d.Varint64()
	s.last = before.last + d.Varint64()
	s.heard = before.heard + uint32(d.Varint64())
	s.added = before.added + uint32(d.Varint64())
	s.gaps = [2]int32{int32(d.UpTo(MaxGap)), int32(d.UpTo(MaxGap))}
	s.former = int32(d.UpTo(MaxGap))
	s.delay = centis(d.Uvarint())
	s.lastDelay = centis(d.Uvarint())
	s.flags = seriesFlags(d.Byte())
	packed := d.Byte()
	s.status = status(packed & 7)
	s.slow = packed&8 != 0
	s.alike = packed >> 4
	return s
}

func (c *stream) encode(e *encoding.Encbuf) {
	for _, n := range []uint64{c.epoch, c.seq, c.nonce, uint64(c.held), uint64(bit(c.splits)), uint64(len(c.failing))} {
		e.PutUvarint64(n)
	}
	for _, t := range append(slices.Clone(c.failing), c.heard, c.sealed, c.opened, c.since, int64(c.machine), c.contest.from, c.contest.since) {
		e.PutVarint64(t)
	}
}

func (c *stream) decode(d *codec.Decoder) {
	*c = stream{epoch: d.Uvarint64(), seq: d.Uvarint64(), nonce: d.Uvarint64(), held: int64(d.UpTo(MaxDelay)), splits: d.UpTo(1) != 0}
	for range d.Count() {
		c.failing = append(c.failing, d.Varint64())
	}
	c.heard = d.Varint64()
	c.sealed = d.Varint64()
	c.opened = d.Varint64()
	c.since = d.Varint64()
	c.machine = batch.Machine(d.Varint64())
	c.contest = contest{d.Varint64(), d.Varint64()}
}
