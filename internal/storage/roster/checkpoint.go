package roster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

const checkpointFormat = 2

// times lists the fields that a checkpoint keeps as plain numbers.
func (p *Producer) times() []*int64 {
	return []*int64{&p.seal, &p.due, &p.sealed, &p.through, &p.earliest, &p.heard, &p.arrived, &p.interval, &p.foreign, &p.forgotten}
}

func (r *Limits) durations() []*time.Duration {
	return []*time.Duration{&r.Overdue, &r.Down, &r.Retire, &r.Late, &r.Ahead}
}

// Checkpoint encodes all that later records depend on. Replicas give the same bytes at a position.
func (r *Roster) Checkpoint() []byte {
	e := encoding.Encbuf{B: make([]byte, 0, r.checkpointSize())}
	e.PutByte(checkpointFormat)
	e.PutUvarintStr(r.label)
	e.PutUvarint64(r.position)
	e.PutVarint64(r.clock)
	e.PutVarint64(r.listening)
	for _, d := range r.limits.durations() {
		e.PutVarint64(int64(*d))
	}
	e.PutUvarint(r.limits.MaxSeries)
	e.PutUvarint(len(r.metadata))
	for _, name := range slices.Sorted(maps.Keys(r.metadata)) {
		putMetadata(&e, r.metadata[name])
	}
	e.PutUvarint(len(r.producers))
	var names batch.SeriesList
	for _, p := range r.producers {
		names = names[:0]
		for _, l := range p.names {
			names = names.Append(l)
		}
		e.PutUvarintStr(p.ID)
		e.PutUvarintBytes(names)
		p.encode(&e)
	}
	r.encodeHA(&e)
	return e.Get()
}

// checkpointSize is a little more than most need. Growing to it would leave four times as much garbage.
func (r *Roster) checkpointSize() (size int) {
	const perSeries, perProducer = 24, 256
	for _, p := range r.producers {
		size += perProducer
		for _, l := range p.names {
			size += perSeries + int(l.ByteSize())
		}
	}
	return size
}

func (p *Producer) encode(e *encoding.Encbuf) {
	for _, n := range []uint64{p.epoch, p.seq, p.nonce, p.revisedAt} {
		e.PutUvarint64(n)
	}
	e.PutByte(byte(p.state))
	for _, t := range p.times() {
		e.PutVarint64(*t)
	}
	for _, s := range p.series {
		e.PutVarint64(p.through - s.last)
		e.PutUvarint64(s.added)
		e.PutVarint64(int64(s.gaps[0]))
		e.PutVarint64(int64(s.gaps[1]))
		e.PutByte(byte(s.flags))
	}
	putSpans(e, p.gaps)
	e.PutUvarint(len(p.lists))
	for _, l := range p.lists {
		e.PutUvarintBytes(l.digest[:])
		e.PutUvarint(len(l.series))
		for _, i := range l.series {
			e.PutUvarint(int(i))
		}
	}
}

var errDamaged = errors.New("the checkpoint is damaged")

// Restore returns the roster that wrote a checkpoint, not yet published.
func Restore(label string, checkpoint []byte) (*Roster, error) {
	d := codec.NewDecoder(checkpoint)
	if format := d.Byte(); format != checkpointFormat {
		return nil, fmt.Errorf("the checkpoint has format %d, and this version of Vouch reads %d", format, checkpointFormat)
	}
	if had := d.Text(); had != label {
		return nil, fmt.Errorf("the data was saved with producer label %q, which cannot change to %q", had, label)
	}
	r := New(label)
	r.position, r.clock, r.listening = d.Uvarint64(), d.Varint64(), d.Varint64()
	for _, field := range r.limits.durations() {
		*field = time.Duration(d.Varint64())
	}
	r.limits.MaxSeries = d.Uvarint()
	for range d.Count() {
		m := readMetadata(&d)
		r.metadata[m.Metric] = m
	}
	for range d.Count() {
		p := r.add(d.Text())
		if err := r.decodeProducer(p, &d); err != nil {
			return nil, err
		}
	}
	if r.decodeHA(&d) != nil || d.End() != nil {
		return nil, errDamaged
	}
	return r, nil
}

func (r *Roster) decodeProducer(p *Producer, d *codec.Decoder) error {
	names, err := batch.SeriesList(d.Bytes()).Decode()
	p.epoch, p.seq, p.nonce, p.revisedAt = d.Uvarint64(), d.Uvarint64(), d.Uvarint64(), d.Uvarint64()
	state := State(d.Byte())
	if err != nil || d.Err() != nil || state > Retired {
		return errDamaged
	}
	r.setState(p, state)
	for _, t := range p.times() {
		*t = d.Varint64()
	}
	for _, l := range names {
		p.addSeries(l, series{last: p.through - d.Varint64(), added: d.Uvarint64(),
			gaps: [2]int32{int32(d.Varint64()), int32(d.Varint64())}, flags: seriesFlags(d.Byte())})
	}
	p.gaps = readSpans(d)
	for range d.Count() {
		var l seriesList
		copy(l.digest[:], d.Bytes())
		for range d.Count() {
			i := d.Uvarint64()
			if i >= uint64(len(names)) {
				return errDamaged
			}
			l.series = append(l.series, int32(i))
		}
		p.lists = append(p.lists, l)
	}
	return d.Err()
}
