package receive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"vouch/internal/wire/codec"
)

// Walking a series' labels to find its producer takes longer than anything else that is done with it. Skimming guesses instead:
//
//   - A series that ends like a sample is labels and then that sample.
//   - Series in a row with one timestamp are of one producer, if the first and the last are.
//
// A piece whose fingerprint is known has the same bytes for labels as one that was walked, which proves both guesses.
// Any other piece is walked after all. If that shows a wrong guess, the whole push is decoded again without skimming.

var errWrongGuess = errors.New("the push cannot be skimmed")

// The last bytes of a usual series, for times from 1971 to 2109. A value of zero is mostly left out.
//
//	seriesSample 16  sampleValue (8 bytes)  sampleTime (6 bytes)
//	seriesSample  7                         sampleTime (6 bytes)
const (
	timeBytes       = 1 + 6
	zeroSampleBytes = 2 + timeBytes
	fullSampleBytes = 2 + 1 + 8 + timeBytes

	zeroSampleStart = uint16(seriesSample | (zeroSampleBytes-2)<<8)
	fullSampleStart = uint32(seriesSample | (fullSampleBytes-2)<<8 | sampleValue<<16)
)

// A run is the latest series that were skimmed, all with one timestamp. They are in no piece yet.
type run struct {
	series    []series // in room, after those that pieces have borrowed
	room      []series
	first     owner
	time      int64
	timeField uint64 // as it is on the wire
}

// skimSeries reports false for a series that has to be decoded in full.
func (p *push) skimSeries(wire []byte) (bool, error) {
	if len(wire) < fullSampleBytes {
		return false, nil
	}
	tail := (*[fullSampleBytes]byte)(wire[len(wire)-fullSampleBytes:])
	var labels []byte
	var value float64
	switch {
	case binary.LittleEndian.Uint32(tail[:])&0xff_ff_ff == fullSampleStart:
		labels = wire[:len(wire)-fullSampleBytes]
		value = math.Float64frombits(binary.LittleEndian.Uint64(tail[3:]))
	case binary.LittleEndian.Uint16(tail[fullSampleBytes-zeroSampleBytes:]) == zeroSampleStart:
		labels = wire[:len(wire)-zeroSampleBytes]
	default:
		return false, nil
	}
	r := &p.run
	timeField := binary.LittleEndian.Uint64(tail[fullSampleBytes-8:]) >> 8
	if timeField != r.timeField || len(r.series) == 0 || len(r.series) == longestRun {
		if began, err := p.beginRun(labels, tail[fullSampleBytes-timeBytes:]); !began {
			return false, err
		}
		r.timeField = timeField
	}
	r.series = append(r.series, series{})
	s := &r.series[len(r.series)-1]
	s.wire = labels
	s.hash = maphash.Bytes(seed, labels)
	s.from = int32(len(p.samples.Times))
	s.to = s.from + 1
	return true, p.addFloat(r.time, value)
}

// longestRun keeps a run in the processor's nearest cache. mostLent is twice the series of a usual push.
const longestRun, mostLent = 256, 4000

// beginRun ends the last one. It reports false if the series is not as it seems.
func (p *push) beginRun(labels, timeField []byte) (bool, error) {
	if err := p.endRun(); err != nil {
		return false, err
	}
	t, n := protowire.ConsumeVarint(timeField[1:])
	first, onlyLabels := p.ownerOf(labels)
	if timeField[0] != byte(sampleTime) || 1+n != timeBytes || !onlyLabels {
		return false, nil
	}
	if p.run.room == nil {
		p.run.room = make([]series, 0, mostLent+longestRun)
		p.run.series = p.run.room
	}
	p.run.first = first
	p.run.time = int64(t)
	return true, nil
}

// endRun puts the run's series into their pieces.
func (p *push) endRun() error {
	all := p.run.series
	if len(all) == 0 {
		return nil
	}
	p.run.series = all[:0]
	last, onlyLabels := p.run.first, true
	if len(all) > 1 {
		last, onlyLabels = p.ownerOf(all[len(all)-1].wire)
	}
	if onlyLabels && last.is(p.run.first) {
		return p.addSkimmed(all, last, cap(all)-len(all) >= longestRun)
	}
	if err := p.addSkimmed(all[:1], p.run.first, false); err != nil {
		return err
	}
	_, err := p.divide(all[1:], p.run.first)
	return err
}

// divide adds series that follow one of some owner, and returns the owner of the last. Where that changes, it halves them to find the place.
func (p *push) divide(all []series, before owner) (owner, error) {
	if len(all) == 0 {
		return before, nil
	}
	end := len(all) - 1
	last, onlyLabels := p.ownerOf(all[end].wire)
	if !onlyLabels {
		return last, errWrongGuess
	}
	if last.is(before) {
		return last, p.addSkimmed(all, last, false)
	}
	half := len(all) / 2
	middle, err := p.divide(all[:half], before)
	if err != nil {
		return last, err
	}
	if _, err := p.divide(all[half:end], middle); err != nil {
		return last, err
	}
	return last, p.addSkimmed(all[end:], last, false)
}

// addSkimmed adds some of the run. With mayLend they are all of it, and a piece that has no others leaves them where they are.
func (p *push) addSkimmed(all []series, o owner, mayLend bool) error {
	g := p.pieceOf(o.producer, o.replica)
	g.guessed = g.guessed || len(all) > 1
	if err := p.countSeries(len(all)); err != nil {
		return err
	}
	for i := range all {
		p.noteSeries(g, &all[i], isUp(all[i].wire))
	}
	if mayLend && len(g.series) == 0 {
		g.borrow(all)
		p.run.series = all[len(all):]
	} else {
		g.series = append(g.ownSeries(), all...)
	}
	return nil
}

// checkGuesses walks the labels of the pieces that are not known.
func (p *push) checkGuesses() error {
	p.lists.confirm(p.pieces)
	for i := range p.pieces {
		g := &p.pieces[i]
		for n := 0; g.guessed && n < len(g.series); n++ {
			o, onlyLabels := p.ownerOf(g.series[n].wire)
			if !onlyLabels || string(o.producer) != g.producer || string(o.replica) != g.sender {
				return errWrongGuess
			}
		}
	}
	return nil
}

// An owner is the values of a series' producer label and replica label.
type owner struct{ producer, replica []byte }

func (o owner) is(other owner) bool {
	return bytes.Equal(o.producer, other.producer) && bytes.Equal(o.replica, other.replica)
}

// ownerOf also reports whether the bytes are whole labels, and nothing else.
func (p *push) ownerOf(labels []byte) (_ owner, onlyLabels bool) {
	o, skipped := p.skipLabels(labels)
	if skipped == len(labels) {
		return o, true
	}
	m := codec.Message{Rest: labels[skipped:]}
	for m.Next() {
		if m.Tag != seriesLabel || p.readLabel(m.Bytes, &o) != nil {
			return o, false
		}
	}
	return o, m.Err == nil
}

// skimPauses counts the pushes that are not to be skimmed, by their origins. A sender that mixes its producers would have each decoded twice.
type skimPauses [256]uint8

const pushesInPause = 32

func (s *skimPauses) of(from origin) *uint8 { return &s[byte(from.hash>>8)] }
