package roster

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const (
	checkpointFormat    = 12
	checkpointOfFormat4 = 8
)

// numbers lists the fields that a checkpoint keeps as plain numbers.
func (p *Producer) numbers() []*int64 {
	return []*int64{&p.seal, &p.complete, &p.due, &p.lateSeal, &p.through, &p.earliest, &p.heard, &p.arrived, &p.returned,
		&p.interval, &p.foreign, &p.forgotten}
}

func (l *Limits) durations() []*time.Duration {
	return []*time.Duration{&l.Overdue, &l.Down, &l.Retire, &l.Late, &l.Ahead}
}

// Checkpoint encodes all that later records depend on. Replicas give the same bytes at a position.
func (r *Roster) Checkpoint() []byte {
	e := labelEncoder{Encbuf: encoding.Encbuf{B: make([]byte, 0, r.checkpointSize())}}
	e.PutByte(checkpointFormat)
	e.PutUvarintStr(r.label)
	e.PutUvarint64(r.position)
	e.PutVarint64(r.clock)
	e.PutVarint64(r.listening)
	for _, d := range r.limits.durations() {
		e.PutVarint64(int64(*d))
	}
	e.PutUvarint(r.limits.MaxSeries)
	e.PutUvarint(r.limits.MaxLabelBytes)
	e.PutVarint64(int64(r.limits.Wait))
	e.PutVarint64(int64(r.limits.Keep))
	e.PutUvarintStr(r.limits.ByLabel)
	e.PutVarint64(r.pressedUntil[PressureHigh])
	e.PutVarint64(r.pressedUntil[PressureCritical])
	e.PutUvarint64(r.epochFloor)
	putRevisedMinutes(&e.Encbuf, r.minutes)
	putOutages(&e.Encbuf, r.outages)
	putLosses(&e.Encbuf, r.lost)
	e.PutUvarint64(r.doubtFloor)
	r.encodeMetadata(&e.Encbuf)
	e.PutUvarint(len(r.producers))
	for _, p := range r.producers {
		e.PutUvarintStr(p.ID)
		e.putNames(p.names.List)
		p.encode(&e.Encbuf)
		p.encodeDoubts(&e.Encbuf)
	}
	r.encodeHosts(&e.Encbuf)
	r.encodeHA(&e.Encbuf)
	return e.Get()
}

// checkpointSize is a little more than most need. Growing to it would leave four times as much garbage.
func (r *Roster) checkpointSize() (size int) {
	const perSeries, perProducer = 28, 512
	for _, p := range r.producers {
		size += perProducer + perSeries*len(p.series)
	}
	return size
}

func (p *Producer) encode(e *encoding.Encbuf) {
	for _, n := range []uint64{p.revisedAt, uint64(p.lastCollector), uint64(p.delay), uint64(p.lateDelay)} {
		e.PutUvarint64(n)
	}
	e.PutByte(byte(p.state)<<3 | bit(p.lacking)<<2 | bit(p.untimed)<<1 | bit(p.partly))
	for _, t := range p.numbers() {
		e.PutVarint64(*t)
	}
	e.PutUvarint(len(p.streams))
	for _, c := range p.streams {
		for _, n := range []uint64{uint64(c.id), c.epoch, c.seq, c.nonce, uint64(bit(c.exports)), uint64(c.held)<<1 | uint64(bit(c.splits)), uint64(len(c.failing))} {
			e.PutUvarint64(n)
		}
		for _, t := range append(slices.Clone(c.failing), c.heard, c.sealed) {
			e.PutVarint64(t)
		}
	}
	for _, s := range p.series {
		e.PutVarint64(s.first - p.earliest)
		e.PutVarint64(p.through - s.last)
		e.PutVarint64(p.heard/1000 - int64(s.heard))
		for _, n := range [...]uint64{s.added, uint64(s.gaps[0]), uint64(s.gaps[1]), uint64(s.delay), uint64(s.lastDelay)} {
			e.PutUvarint64(n)
		}
		e.B = append(e.B, byte(s.flags), byte(s.status)|byte(s.words<<3), s.pushes, s.stream)
	}
	e.PutUvarint(len(p.refused))
	for _, s := range p.refused {
		putLabels(e, s.labels)
		e.PutVarint64(s.first)
		e.PutVarint64(s.last)
	}
	e.PutUvarint(len(p.failures))
	for _, f := range p.failures {
		putLabels(e, f.up)
		e.PutVarint64(f.from)
		e.PutVarint64(f.to)
	}
	absence.AppendAll(e, p.absences, nil)
	e.PutUvarint(len(p.lists))
	for _, l := range p.lists {
		e.PutUvarintBytes(l.digest[:])
		e.PutUvarint(len(l.series))
		for _, i := range l.series {
			e.PutUvarint(int(i))
		}
	}
}

// encodeDoubts adds what is kept for the sake of samples that may yet come.
func (p *Producer) encodeDoubts(e *encoding.Encbuf) {
	e.PutVarint64(p.excusedUntil)
	e.PutVarint64(p.sharedUntil)
	e.PutVarint64(p.pushedUntil)
	e.PutVarint64(p.droppedFailures.From)
	e.PutVarint64(p.droppedFailures.To)
	for _, f := range p.failures {
		e.PutVarint64(f.heard)
		e.PutByte(bit(f.follows.at != 0)<<2 | bit(f.late)<<1 | bit(f.confined))
		if f.follows.at != 0 {
			e.PutVarint64(f.follows.key())
		}
	}
	for _, c := range p.streams {
		e.PutUvarint64(c.beside)
		e.PutVarint64(c.opened)
	}
	for _, s := range p.series {
		e.PutUvarint64((uint64(s.former)*newPaceAfter+uint64(s.alike))<<1 | uint64(bit(s.slow)))
		if s.has(isUp) {
			e.PutByte(s.standbyDown)
		}
	}
	absence.AppendAll(e, p.unexplained, nil)
	p.encodeAway(e)
	p.encodeRhythms(e)
	p.encodeCounts(e)
}

func (p *Producer) decodeDoubts(d *codec.Decoder) {
	p.excusedUntil, p.sharedUntil, p.pushedUntil = d.Varint64(), d.Varint64(), d.Varint64()
	p.droppedFailures = batch.Span{From: d.Varint64(), To: d.Varint64()}
	for i := range p.failures {
		heard, flags := d.Varint64(), d.Byte()
		p.failures[i].heard, p.failures[i].confined, p.failures[i].late = heard, flags&1 != 0, flags&2 != 0
		if flags&4 != 0 {
			p.failures[i].follows = priorScrapeOf(d.Varint64())
		}
	}
	for i := range p.streams {
		p.streams[i].beside, p.streams[i].opened = d.Uvarint64(), d.Varint64()
	}
	for i := range p.series {
		packed := d.UpTo((maxGap + 1) * newPaceAfter << 1)
		p.series[i].slow, packed = packed&1 != 0, packed>>1
		p.series[i].former, p.series[i].alike = int32(packed/newPaceAfter), uint8(packed%newPaceAfter)
		if p.series[i].has(isUp) {
			p.series[i].standbyDown = d.Byte()
		}
	}
	p.unexplained = absence.ReadAll(d, nil, len(p.series))
	p.decodeAway(d)
	p.decodeRhythms(d)
	p.decodeCounts(d)
}

var errDamaged = errors.New("the checkpoint is damaged")

// Restore returns the roster that wrote a checkpoint, not yet published.
func Restore(label string, checkpoint []byte) (*Roster, error) {
	r := New(label)
	d := labelDecoder{Decoder: codec.NewDecoder(checkpoint), pool: &r.shapes}
	format := d.Byte()
	if !slices.Contains([]byte{checkpointFormat, checkpointOfFormat4, oldCheckpointFormat}, format) {
		return nil, fmt.Errorf("the checkpoint has format %d, and this version of Vouch reads %d", format, checkpointFormat)
	}
	current := format == checkpointFormat
	if had := d.Text(); had != label {
		return nil, fmt.Errorf("the data was saved with producer label %q, which cannot change to %q", had, label)
	}
	r.position, r.clock, r.listening = d.Uvarint64(), d.Varint64(), d.Varint64()
	limits, readNames, decode := DefaultLimits(), d.oldNames, r.decodeOldProducer
	for _, field := range limits.durations() {
		*field = time.Duration(d.Varint64())
	}
	limits.MaxSeries = d.Uvarint()
	if format != oldCheckpointFormat {
		limits.MaxLabelBytes, limits.Wait, limits.Keep, limits.ByLabel = d.Uvarint(), time.Duration(d.Varint64()), time.Duration(d.Varint64()), d.Text()
		r.pressedUntil[PressureHigh], r.pressedUntil[PressureCritical] = d.Varint64(), d.Varint64()
		r.epochFloor, readNames, decode = d.Uvarint64(), d.names, r.decodeProducer
	}
	if current {
		r.minutes = readRevisedMinutes(&d.Decoder)
		r.outages = readOutages(&d.Decoder)
		r.lost, r.doubtFloor = readLosses(&d.Decoder), d.Uvarint64()
	}
	r.setLimits(limits)
	r.decodeMetadata(&d.Decoder, current)
	for range d.Count() {
		p := r.add(d.Text(), len(r.producers))
		decode(p, readNames(), &d.Decoder)
		if d.Err() != nil {
			return nil, errDamaged
		}
		p.decodeLists(&d.Decoder)
		if current {
			p.decodeDoubts(&d.Decoder)
		}
		r.classify(p, p.names.List)
		r.account(p)
	}
	if current {
		r.decodeHosts(&d.Decoder)
	}
	if r.decodeHA(&d.Decoder, current) != nil {
		return nil, errDamaged
	}
	r.decodeLate(&d)
	if current && d.Len() > 0 {
		r.savedSilences = readOutages(&d.Decoder)
	}
	if d.End() != nil {
		return nil, errDamaged
	}
	for i := 0; current && i < len(r.producers); i++ {
		r.relistElsewhere(r.producers[i])
	}
	return r, nil
}

// AppendSilences adds, behind what AppendLate has, a few times of which the log has no record at all. They are for
// the store to judge receipts by, and are here so that they go wherever the checkpoint does.
func (r *Roster) AppendSilences(checkpoint []byte, spans []batch.Span) []byte {
	e := encoding.Encbuf{B: checkpoint}
	putOutages(&e, spans)
	return e.Get()
}

// SavedSilences returns those of the checkpoint that the roster was restored from.
func (r *Roster) SavedSilences() []batch.Span { return r.savedSilences }

func (r *Roster) decodeProducer(p *Producer, names []labels.Labels, d *codec.Decoder) {
	p.revisedAt, p.lastCollector, p.delay, p.lateDelay = d.Uvarint64(), batch.Stream(d.Uvarint32()), centis(d.Uvarint()), centis(d.Uvarint())
	head := d.Byte()
	p.lacking, p.untimed, p.partly = head&4 != 0, head&2 != 0, head&1 != 0
	d.Require(State(head>>3) <= Retired)
	r.setState(p, State(head>>3))
	for _, t := range p.numbers() {
		*t = d.Varint64()
	}
	for range d.UpTo(maxStreams) {
		c := stream{id: batch.Stream(d.Uvarint32()), epoch: d.Uvarint64(), seq: d.Uvarint64(), nonce: d.Uvarint64(),
			exports: d.Uvarint() != 0}
		packed := d.UpTo(maxDelay<<1 | 1) // held is 0 in format 4
		c.held, c.splits = int64(packed>>1), packed&1 != 0
		for range d.Count() {
			c.failing = append(c.failing, d.Varint64())
		}
		c.heard, c.sealed = d.Varint64(), d.Varint64()
		p.streams = append(p.streams, c)
	}
	for _, l := range names {
		s := series{first: p.earliest + d.Varint64(), last: p.through - d.Varint64(), heard: uint32(p.heard/1000 - d.Varint64()), added: d.Uvarint64(),
			gaps: [2]int32{int32(d.UpTo(maxGap)), int32(d.UpTo(maxGap))}, delay: centis(d.Uvarint()), lastDelay: centis(d.Uvarint()),
			flags: seriesFlags(d.Byte()), status: status(d.Byte()), pushes: d.Byte(), stream: d.Byte()}
		s.status, s.words = s.status&7, lastWords(s.status>>3) // Format 4 has none of those.
		d.Require(s.status <= ended && int(s.stream) <= len(p.streams) && (s.has(unsealed) || p.collectorOf(&s) != nil))
		p.addSeries(l, s)
	}
	for range d.Count() {
		s := refusedSeries{readLabels(d), d.Varint64(), d.Varint64()}
		p.refused, r.refusedBytes = append(p.refused, s), r.refusedBytes+labelBytes(s.labels)
	}
	for range d.Count() {
		p.failures = append(p.failures, failure{up: readLabels(d), from: d.Varint64(), to: d.Varint64()})
	}
	r.setAbsences(p, absence.ReadAll(d, nil, len(names)))
}

func (p *Producer) decodeLists(d *codec.Decoder) {
	for range d.Count() {
		var l seriesList
		copy(l.digest[:], d.Bytes())
		for range d.Count() {
			i := d.Uvarint64()
			d.Require(i < uint64(len(p.series)))
			l.series = append(l.series, int32(i))
		}
		p.lists = append(p.lists, l)
	}
}

// oldCheckpointFormat is that of backups from before there were streams and absences.
const oldCheckpointFormat = 2

func (d *labelDecoder) oldNames() []labels.Labels {
	names, err := batch.SeriesList(d.Bytes()).Decode()
	d.Require(err == nil)
	return names
}

// decodeOldProducer leaves every series to be judged by its interval, until its collector has opened a stream.
func (r *Roster) decodeOldProducer(p *Producer, names []labels.Labels, d *codec.Decoder) {
	const wasStale, wasGone, wasInherited = 2, 8, 16
	_, _, _, p.revisedAt = d.Uvarint64(), d.Uvarint64(), d.Uvarint64(), d.Uvarint64()
	state := State(d.Byte())
	d.Require(state <= Retired)
	r.setState(p, state)
	for _, t := range []*int64{&p.seal, &p.due, new(int64), &p.through, &p.earliest, &p.heard, &p.arrived, &p.interval, &p.foreign, &p.forgotten} {
		*t = d.Varint64()
	}
	p.complete = p.seal
	for _, l := range names {
		s := series{first: p.earliest, last: p.through - d.Varint64(), added: d.Uvarint64(), gaps: [2]int32{int32(min(d.Varint64(), maxGap)), int32(min(d.Varint64(), maxGap))}, flags: flagsOf(l)}
		old := d.Byte()
		d.Require(min(s.gaps[0], s.gaps[1]) >= 0)
		if old&(wasStale|wasGone) != 0 || state == Retired {
			s.status = ended
		}
		s.flags |= seriesFlags(old & (wasStale | wasInherited)) // These two have kept their bits.
		s.hear(p.heard)
		p.addSeries(l, s)
	}
	for range d.Count() {
		gap := absence.Extent{Cause: Gap, Span: batch.Span{From: d.Varint64(), To: d.Varint64()}}
		for i := range names {
			r.noted.Add(gap, int32(i))
		}
		r.record(p)
	}
}
