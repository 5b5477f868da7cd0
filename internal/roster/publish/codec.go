package publish

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

func putFlags(e *encoding.Encbuf, flags ...bool) {
	var bits byte
	for n, set := range flags {
		if set {
			bits |= 1 << n
		}
	}
	e.PutByte(bits)
}

func readFlags(d *codec.Decoder, flags ...*bool) {
	bits := d.Byte()
	for n, flag := range flags {
		*flag = bits>>n&1 != 0
	}
}

func putTimes(e *encoding.Encbuf, times ...int64) {
	for _, t := range times {
		e.PutVarint64(t)
	}
}

func readTimes(d *codec.Decoder, times ...*int64) {
	for _, t := range times {
		*t = d.Varint64()
	}
}

// readOwner reads a lane, or nobody.
func readOwner(d *codec.Decoder) Lane { return Lane(d.UpTo(LaneNumbers - 1)) }

func readLane(d *codec.Decoder) Lane {
	if lane := readOwner(d); d.Require(lane != nobody) {
		return lane
	}
	return 0
}

// words returns those of a set that are written. Format 8 has only the first.
func (set *laneSet) words(all bool) []uint64 {
	if all {
		return set[:]
	}
	return set[:1]
}

// Encode writes what Decode needs. Equal splices give equal bytes.
func (s *Splice) Encode(e *encoding.Encbuf) {
	s.schedule.Encode(e)
	putTimes(e, s.due)
	hasManyLanes := s.scrapers != laneSet{s.scrapers[0]}
	putFlags(e, s.byMetric, s.rejoins, s.changed, hasManyLanes)
	for _, word := range s.scrapers.words(hasManyLanes) {
		e.PutUvarint64(word)
	}
	for _, c := range s.columns {
		e.PutUvarint(int(c.tail))
		putFlags(e, c.deleted, c.dated)
	}
	e.PutUvarint(len(s.dividers))
	for _, member := range slices.Sorted(maps.Keys(s.dividers)) {
		e.PutBE64(member)
		e.PutUvarint(len(s.dividers[member]))
		for _, name := range s.dividers[member] {
			e.PutUvarintStr(name)
		}
	}
	e.PutUvarint(len(s.targets))
	for _, t := range s.targets {
		t.encode(e)
	}
	for _, list := range [][]push{s.pushes, s.endings, s.doubted} {
		e.PutUvarint(len(list))
		for _, p := range list {
			e.PutUvarint32(uint32(p.column))
			e.PutUvarint(int(p.lane))
			putTimes(e, p.t, p.arrived)
			putFlags(e, p.ends, p.fills, p.hearsay)
		}
	}
}

// Decode reads a Splice, and leaves any error in d. It asks source only for the names of metrics.
func Decode(d *codec.Decoder, source Source, columns int, rivals *Rivals) *Splice {
	s := newSplice(source, rivals, DecodeSchedule(d), columns)
	readTimes(d, &s.due)
	var hasManyLanes bool
	readFlags(d, &s.byMetric, &s.rejoins, &s.changed, &hasManyLanes)
	for n := range s.scrapers.words(hasManyLanes) {
		s.scrapers[n] = d.Uvarint64()
	}
	for i := range s.columns {
		s.columns[i].tail = readOwner(d)
		readFlags(d, &s.columns[i].deleted, &s.columns[i].dated)
	}
	for range d.Count() {
		member := d.Be64()
		for range d.Count() {
			s.dividers[member] = append(s.dividers[member], d.Text())
		}
	}
	for range d.Count() {
		s.decodeTarget(d)
	}
	for _, list := range []*[]push{&s.pushes, &s.endings, &s.doubted} {
		for range d.Count() {
			p := push{column: int32(d.Uvarint32()), lane: readLane(d)}
			readTimes(d, &p.t, &p.arrived)
			readFlags(d, &p.ends, &p.fills, &p.hearsay)
			if d.Require(uint(p.column) < uint(columns)) {
				*list = append(*list, p)
			}
		}
	}
	return s
}

func (t *target) encode(e *encoding.Encbuf) {
	e.PutBE64(t.member)
	e.PutBE64(t.key)
	putTimes(e, t.solid, t.seal, t.sealed, t.hold, int64(t.tolerated))
	putFlags(e, t.muted)
	e.PutUvarint(len(t.columns))
	var before int32
	for _, i := range t.columns {
		putTimes(e, int64(i-before))
		before = i
	}
	e.PutUvarint(len(t.contenders))
	for _, c := range t.contenders {
		e.PutUvarint(int(c.lane))
		e.PutUvarint32(uint32(c.witness + 1))
		putTimes(e, c.newest, c.phase, c.interval)
	}
	e.PutUvarint(len(t.terms))
	for _, m := range t.terms {
		e.PutUvarint(int(m.lane))
		putTimes(e, m.first, m.last, m.until)
		putFlags(e, m.closed, m.failed, m.unproven, m.beside)
	}
	e.PutUvarint(len(t.waiting) + len(t.shelved))
	for n, w := range slices.Concat(t.waiting, t.shelved) {
		e.PutUvarint(int(w.lane))
		putTimes(e, w.t, w.arrived)
		putFlags(e, w.failed, w.reported, n >= len(t.waiting))
	}
	for _, spans := range []Spans{t.deleted, t.ownLedger.clean, t.ownLedger.named, t.upLedger.clean, t.upLedger.named} {
		e.PutUvarint(len(spans))
		for _, span := range spans {
			putTimes(e, span.From, span.To)
		}
	}
}

func (s *Splice) decodeTarget(d *codec.Decoder) {
	t := &target{member: d.Be64(), key: d.Be64()}
	s.list(t)
	readTimes(d, &t.solid, &t.seal, &t.sealed, &t.hold)
	t.tolerated = int(d.Varint64())
	readFlags(d, &t.muted)
	var i int64
	for range d.Count() {
		if i += d.Varint64(); d.Require(uint64(i) < uint64(len(s.columns))) {
			s.addColumn(t, int32(i))
		}
	}
	for range d.Count() {
		c := contender{lane: readLane(d), witness: int32(d.UpTo(uint64(len(s.columns)))) - 1}
		readTimes(d, &c.newest, &c.phase, &c.interval)
		t.contenders = append(t.contenders, c)
	}
	for range d.Count() {
		m := term{lane: readOwner(d)}
		readTimes(d, &m.first, &m.last, &m.until)
		readFlags(d, &m.closed, &m.failed, &m.unproven, &m.beside)
		t.terms = append(t.terms, m)
	}
	for range d.Count() {
		w := turn{lane: readLane(d)}
		readTimes(d, &w.t, &w.arrived)
		shelved := false
		readFlags(d, &w.failed, &w.reported, &shelved)
		if shelved {
			t.shelved = append(t.shelved, w)
		} else {
			t.waiting = append(t.waiting, w)
		}
	}
	for _, spans := range []*Spans{&t.deleted, &t.ownLedger.clean, &t.ownLedger.named, &t.upLedger.clean, &t.upLedger.named} {
		for range d.Count() {
			*spans = append(*spans, batch.Span{From: d.Varint64(), To: d.Varint64()})
		}
	}
}

// Encode gives each series the number of the list that its own goes on from, and then the changes that no earlier series had.
func (s *Schedule) Encode(e *encoding.Encbuf) {
	numbers := map[*change]int{}
	putList := func(known *change) {
		var fresh []*change
		for ; known != nil && numbers[known] == 0; known = known.previous {
			fresh = append(fresh, known)
		}
		e.PutUvarint(numbers[known])
		e.PutUvarint(len(fresh))
		for _, c := range slices.Backward(fresh) {
			numbers[c] = len(numbers) + 1
			e.PutVarint64(c.from)
			e.PutUvarintStr(c.sender)
		}
	}
	e.PutUvarintStr(s.first)
	putList(s.usual)
	e.PutUvarint(len(s.series))
	for _, key := range slices.Sorted(maps.Keys(s.series)) {
		e.PutBE64(key)
		putList(s.series[key])
	}
}

// DecodeSchedule leaves any error in d.
func DecodeSchedule(d *codec.Decoder) *Schedule {
	s := newSchedule(d.Text())
	numbered := []*change{nil}
	readList := func() *change {
		newest := numbered[d.UpTo(uint64(len(numbered)-1))]
		for range d.Count() {
			newest = s.then(newest, d.Varint64(), d.Text())
			numbered = append(numbered, newest)
		}
		return newest
	}
	s.usual = readList()
	for range d.Count() {
		s.set(d.Be64(), readList(), nil)
	}
	return s
}

// Encode writes what Decode needs.
func (r *Rivals) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(r.pairs))
	for _, p := range r.pairs {
		e.PutUvarintStr(p[0])
		e.PutUvarintStr(p[1])
	}
}

// Decode adds the rivals that Encode wrote, and leaves any error in d.
func (r *Rivals) Decode(d *codec.Decoder) {
	for range d.Count() {
		r.add(senderPair{d.Text(), d.Text()})
	}
}
