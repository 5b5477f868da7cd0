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
	series    []series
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
	r.series = r.series[:len(r.series)+1]
	s := &r.series[len(r.series)-1]
	s.wire = labels
	s.hash = maphash.Bytes(seed, labels)
	return true, p.addFloat(r.time, value)
}

// longestRun keeps a run in the processor's nearest cache.
const longestRun = 256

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
	if p.run.series == nil {
		p.run.series = make([]series, 0, longestRun)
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
	from := len(p.samples.Times) - len(all)
	if err := p.addSkimmed(all[:1], from, p.run.first); err != nil {
		return err
	}
	_, err := p.divide(all[1:], from+1, p.run.first)
	return err
}

// divide adds series that follow one of some owner, and returns the owner of the last. Where that changes, it halves them to find the place.
func (p *push) divide(all []series, from int, before owner) (owner, error) {
	if len(all) == 0 {
		return before, nil
	}
	end := len(all) - 1
	last, onlyLabels := p.ownerOf(all[end].wire)
	if !onlyLabels {
		return last, errWrongGuess
	}
	if last.is(before) {
		return last, p.addSkimmed(all, from, last)
	}
	half := len(all) / 2
	middle, err := p.divide(all[:half], from, before)
	if err != nil {
		return last, err
	}
	if _, err := p.divide(all[half:end], from+half, middle); err != nil {
		return last, err
	}
	return last, p.addSkimmed(all[end:], from+end, last)
}

// addSkimmed gives each series one sample, from an index on.
func (p *push) addSkimmed(all []series, from int, o owner) error {
	g := p.pieceOf(o.producer, o.replica)
	g.guessed = g.guessed || len(all) > 1
	for i := range all {
		if err := p.addSeries(g, all[i].wire, all[i].hash, from+i, from+i+1, 0, isUp(all[i].wire)); err != nil {
			return err
		}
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
