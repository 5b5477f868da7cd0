package otlpwire

import (
	"encoding/binary"
	"math"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/codec"
)

// The fields of points. A summary's count and sum are as a histogram's, and its flags as a number's.
const (
	pointStart = 2<<3 | codec.Fixed64
	pointTime  = 3<<3 | codec.Fixed64

	numberDouble   = 4<<3 | codec.Fixed64
	numberExemplar = 5<<3 | codec.Nested
	numberInteger  = 6<<3 | codec.Fixed64
	numberFlags    = 8<<3 | codec.Varint

	histogramCount     = 4<<3 | codec.Fixed64
	histogramSum       = 5<<3 | codec.Fixed64
	histogramBuckets   = 6<<3 | codec.Nested
	histogramOneBucket = 6<<3 | codec.Fixed64
	histogramBounds    = 7<<3 | codec.Nested
	histogramOneBound  = 7<<3 | codec.Fixed64
	histogramExemplar  = 8<<3 | codec.Nested
	histogramFlags     = 10<<3 | codec.Varint
	histogramMin       = 11<<3 | codec.Fixed64
	histogramMax       = 12<<3 | codec.Fixed64

	summaryQuantile = 6<<3 | codec.Nested
	quantileRank    = 1<<3 | codec.Fixed64
	quantileValue   = 2<<3 | codec.Fixed64
)

const noRecordedValue = 1 // of the flags

// A point is what all kinds have in common.
type point struct{ start, time, flags uint64 }

// read takes the field if it is one of those.
func (p *point) read(m *codec.Message, flagsTag uint64) bool {
	switch m.Tag {
	case pointStart:
		p.start = m.Scalar
	case pointTime:
		p.time = m.Scalar
	case flagsTag:
		p.flags = m.Scalar
	default:
		return false
	}
	return true
}

func milliseconds(nanoseconds uint64) int64 { return int64(nanoseconds) / 1e6 }

func (s *Skimmer) isYoung(p point) bool {
	return s.IsYoung(milliseconds(p.start), milliseconds(p.time))
}

// end makes samples of the values that a point has added.
func (s *Skimmer) end(p point) bool {
	t := milliseconds(p.time)
	for i := len(s.Times); i < len(s.Values); i++ {
		s.Times = append(s.Times, t)
		if p.flags&noRecordedValue != 0 {
			s.Values[i] = math.Float64frombits(value.StaleNaN)
		}
	}
	s.First = min(s.First, t)
	s.Last = max(s.Last, t)
	s.Points++
	s.Shape = append(s.Shape, endOfMessage)
	return t > 0
}

func (s *Skimmer) gaugePoint(wire []byte) bool {
	p, ok := s.number(wire)
	return ok && s.end(p)
}

func (s *Skimmer) sumPoint(wire []byte) bool {
	p, ok := s.number(wire)
	return ok && !s.isYoung(p) && s.end(p)
}

func (s *Skimmer) number(wire []byte) (p point, ok bool) {
	var (
		number   float64
		hasValue bool
	)
	m := codec.Message{Rest: wire}
	for before := wire; m.Next(); before = m.Rest {
		switch {
		case p.read(&m, numberFlags):
		case m.Tag == numberDouble:
			number = math.Float64frombits(m.Scalar)
			hasValue = true
		case m.Tag == numberInteger:
			number = float64(int64(m.Scalar))
			hasValue = true
		case m.Tag == numberExemplar:
			return p, false
		default:
			s.keep(before, m.Rest)
		}
	}
	s.Values = append(s.Values, number)
	return p, m.Err == nil && (hasValue || p.flags&noRecordedValue != 0)
}

// A histogram has its buckets and their bounds as they are packed.
type histogram struct {
	count, sum      uint64
	hasSum          bool
	buckets, bounds []byte
}

func (s *Skimmer) histogramPoint(wire []byte) bool {
	var (
		p point
		h histogram
	)
	m := codec.Message{Rest: wire}
	for before := wire; m.Next(); before = m.Rest {
		switch m.Tag {
		case histogramCount:
			h.count = m.Scalar
		case histogramSum:
			h.sum = m.Scalar
			h.hasSum = true
		case histogramBuckets:
			if !takeList(&h.buckets, m.Bytes) {
				return false
			}
		case histogramBounds:
			if !takeList(&h.bounds, m.Bytes) {
				return false
			}
			s.keep(before, m.Rest)
		case histogramMin, histogramMax:
		case histogramOneBucket, histogramOneBound, histogramExemplar:
			return false
		default:
			if !p.read(&m, histogramFlags) {
				s.keep(before, m.Rest)
			}
		}
	}
	h.hasSum = h.hasSum || p.flags&noRecordedValue != 0
	s.addHistogram(h)
	return m.Err == nil && !s.isYoung(p) && s.end(p)
}

// takeList reports false unless a list of 8-byte numbers comes whole, and once.
func takeList(list *[]byte, packed []byte) bool {
	isFirst := *list == nil
	*list = packed
	return isFirst && len(packed)%8 == 0 && len(packed)/8 <= MaxPoints
}

func (s *Skimmer) addHistogram(h histogram) {
	if h.hasSum {
		s.Shape = append(s.Shape, byte(histogramSum))
		s.Values = append(s.Values, math.Float64frombits(h.sum))
	}
	s.Values = append(s.Values, float64(h.count))
	s.Shape = binary.AppendUvarint(append(s.Shape, byte(histogramBuckets)), uint64(len(h.buckets)))
	var cumulative uint64
	for at := 0; at < min(len(h.buckets), len(h.bounds)); at += 8 {
		cumulative += binary.LittleEndian.Uint64(h.buckets[at:])
		if bound := math.Float64frombits(binary.LittleEndian.Uint64(h.bounds[at:])); !math.IsInf(bound, 1) {
			s.Values = append(s.Values, float64(cumulative))
		}
	}
	s.Values = append(s.Values, float64(h.count))
}

func (s *Skimmer) summaryPoint(wire []byte) bool {
	var p point
	sumAt := len(s.Values)
	countAt := len(s.Values) + 1
	s.Values = append(s.Values, 0, 0)
	m := codec.Message{Rest: wire}
	for before := wire; m.Next(); before = m.Rest {
		switch {
		case p.read(&m, numberFlags):
		case m.Tag == histogramCount:
			s.Values[countAt] = float64(m.Scalar)
		case m.Tag == histogramSum:
			s.Values[sumAt] = math.Float64frombits(m.Scalar)
		case m.Tag != summaryQuantile:
			s.keep(before, m.Rest)
		case !s.quantile(m.Bytes):
			return false
		}
	}
	return m.Err == nil && !s.isYoung(p) && s.end(p)
}

func (s *Skimmer) quantile(wire []byte) bool {
	var rank, number uint64
	m := codec.Message{Rest: wire}
	for m.Next() {
		switch m.Tag {
		case quantileRank:
			rank = m.Scalar
		case quantileValue:
			number = m.Scalar
		default:
			return false
		}
	}
	s.Shape = binary.LittleEndian.AppendUint64(append(s.Shape, byte(summaryQuantile)), rank)
	s.Values = append(s.Values, math.Float64frombits(number))
	return m.Err == nil && len(s.Values) <= MaxPoints
}
