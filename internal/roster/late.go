package roster

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// The raw store cannot read at a log position, so what came after one is masked. Nearly all of
// that is newer than its producer's Through at the position. This file records the exceptions.
//
// It records the holes that late samples went into, and not the samples. If a series had samples at
// 10 and 90, and a batch adds 20, 30, ... 80, then all that lies in (19, 80] came at that position or
// later, whatever else arrives there. So a backfill costs a few bytes for each series and batch.

const (
	// maxLateBytes bounds a shard's record. It takes over 50 million late samples in a CutLife, each in
	// a hole of its own, to reach it. Only reads of the producer that has sent most then expire early.
	maxLateBytes = 256 << 20
	// lateGrace is the age below which a record is kept whatever its size, for the reads that are under way.
	lateGrace      = 60_000
	lateBatchBytes = 80 // besides its holes
)

// A lateBatch lists the holes that one batch put samples in. For each of its series, by ascending
// place in names:
//
//	distance from the last series<<1 | has the same holes    if not: count, (From - last To, To - From)...
type lateBatch struct {
	position uint64
	clock    int64
	from     int64 // the earliest of any hole
	names    shape.List
	sender   string // whose hidden series it is about, or empty for the published ones
	holes    []byte
}

func (b *lateBatch) size() int { return lateBatchBytes + len(b.holes) }

// A lateLog is one producer's late batches. The roster's lock guards it.
type lateLog struct {
	batches []lateBatch   // only appended to, or cut from the front
	count   atomic.Uint64 // of all that were ever added
	dropped uint64        // the position of the last that was cut off
	bytes   int
	kept    []keptMark // in order

	pieces pieceLog
}

// appendHoles appends the holes that some samples of one series go into, in order. The series has no sample after last,
// and masks hide all after through.
func appendHoles(holes []batch.Span, samples []Sample, last, through int64) []batch.Span {
	for _, s := range samples {
		switch {
		case s.Found != lane.Vacant:
		case s.T > through:
			return holes
		case s.T > last: // The series of a scrape that is sent in pieces share this one.
			return append(holes, batch.Span{From: last, To: batch.Forever})
		case s.SameHole:
			holes[len(holes)-1].To = s.T
		default:
			holes = append(holes, batch.Span{From: s.T - 1, To: s.T})
		}
	}
	return holes
}

// noteLate must come before the samples can be read. They are for a sender's hidden series, unless that is nil.
func (r *Roster) noteLate(p *Producer, hiddenBy *sender, samples []Sample) {
	b := lateBatch{position: r.position, clock: r.clock, from: batch.Forever, names: p.Labels.List}
	through := p.Through
	if hiddenBy != nil {
		b.sender = hiddenBy.Name
		through = p.late.keptAt(r.position)
	}
	var holes, before []batch.Span
	var lastSeries int32
	for rest := samples; len(rest) > 0; {
		series := rest[0].Series
		n := 1
		for n < len(rest) && rest[n].Series == series {
			n++
		}
		last := p.columns.last(series)
		if hiddenBy != nil {
			last = max(hiddenBy.Standing(series).Last, hiddenBy.earlier)
		}
		// A series that was forgotten and has come back has older samples than its last says.
		holes = appendHoles(holes[:0], rest[:n], max(last, p.Forgotten), through)
		rest = rest[n:]
		if len(holes) > 0 {
			b.add(series-lastSeries, holes, slices.Equal(holes, before))
			holes, before, lastSeries = before, holes, series
		}
	}
	if b.holes == nil {
		return
	}
	r.touch(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	p.late.batches, p.late.bytes, r.lateBytes = append(p.late.batches, b), p.late.bytes+b.size(), r.lateBytes+b.size()
	p.late.count.Add(1)
}

func (b *lateBatch) add(distance int32, holes []batch.Span, same bool) {
	b.holes = binary.AppendUvarint(b.holes, uint64(distance)<<1|uint64(bit(same)))
	if same {
		return
	}
	b.holes, b.from = binary.AppendUvarint(b.holes, uint64(len(holes))), min(b.from, holes[0].From)
	var end int64
	for _, h := range holes {
		b.holes = binary.AppendVarint(binary.AppendVarint(b.holes, h.From-end), h.To-h.From)
		end = h.To
	}
}

// each visits the batch's series. visit must not keep the holes.
func (b *lateBatch) each(visit func(names shape.List, series int, holes []batch.Span)) {
	var holes []batch.Span
	for d, series := codec.NewDecoder(b.holes), 0; d.Len() > 0; {
		head := d.Uvarint()
		series += head >> 1
		if head&1 == 0 {
			holes = holes[:0]
			for n, end := d.Uvarint(), int64(0); n > 0; n-- {
				from := end + d.Varint64()
				end = from + d.Varint64()
				holes = append(holes, batch.Span{From: from, To: end})
			}
		}
		if b.sender == "" {
			visit(b.names, series, holes)
		} else {
			visit(shape.Of(publish.Hidden(b.names.At(series), b.sender)), 0, holes)
		}
	}
}

// trimLate drops what no position needs any more. While the rest is over the limit, the producer
// that has most gives up its oldest.
func (r *Roster) trimLate(limit int) {
	if len(r.producers) == 0 {
		return
	}
	var largest *lateLog
	for _, p := range r.producers {
		r.dropLate(&p.late, func(b *lateBatch) bool { return b.position <= min(r.view.Oldest(), r.lateWanted) })
		p.late.pieces.expire(min(r.view.Oldest(), r.lateWanted))
		if largest == nil || p.late.bytes > largest.bytes {
			largest = &p.late
		}
	}
	r.dropLate(largest, func(b *lateBatch) bool { return r.lateBytes > limit && b.clock+lateGrace < r.clock })
}

func (r *Roster) dropLate(l *lateLog, goes func(*lateBatch) bool) {
	if len(l.batches) == 0 || !goes(&l.batches[0]) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	had := len(l.batches)
	for ; len(l.batches) > 0 && goes(&l.batches[0]); l.batches = l.batches[1:] {
		b := &l.batches[0]
		l.dropped, l.bytes, r.lateBytes = b.position, l.bytes-b.size(), r.lateBytes-b.size()
	}
	if len(l.batches) < had/2 || len(l.batches) == 0 { // Readers may hold the old list, so it cannot be cleared.
		l.batches = append([]lateBatch(nil), l.batches...)
	}
}
