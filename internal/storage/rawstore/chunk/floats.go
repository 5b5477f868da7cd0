package chunk

import (
	"math"
	"sort"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/codec"
)

var scales = [...]float64{1, 10, 100, 1e3, 1e4, 1e5, 1e6, 1e9}

// digitsOf returns v as a whole number of 1/scale, if that gives back the very same bits.
func digitsOf(v, scale float64) (int64, bool) {
	scaled := math.RoundToEven(v * scale)
	if !(math.Abs(scaled) < 1<<62) {
		return 0, false
	}
	digits := int64(scaled)
	return digits, math.Float64bits(float64(digits)/scale) == math.Float64bits(v)
}

// toIntegers fills column with the points' values, and returns the kind of chunk that makes.
func toIntegers(column []int64, points []promql.FPoint) byte {
	for kind, scale := range scales {
		fits := true
		for i := 0; i < len(points) && fits; i++ {
			column[i], fits = digitsOf(points[i].F, scale)
		}
		if fits {
			return byte(kind)
		}
	}
	for i, p := range points {
		column[i] = int64(math.Float64bits(p.F))
	}
	return floatBits
}

// interval is the time between samples, if they are evenly spaced.
func (h header) interval() int64 { return (h.span.Last - h.span.First) / int64(max(1, h.count-1)) }

func (e *Encoder) floats(points []promql.FPoint) {
	h := header{count: len(points), span: bundle.Span{First: points[0].T, Last: points[len(points)-1].T}}
	column, interval := e.column[:len(points)], h.interval()
	for i, p := range points {
		if column[i] = p.T - h.span.First; column[i] != int64(i)*interval || interval < 0 {
			h.kind = uneven
		}
	}
	e.body = e.body[:0]
	if h.kind == uneven {
		e.body = appendColumn(e.body, column)
	}
	h.kind |= toIntegers(column, points)
	e.body = appendColumn(e.body, column)
	e.emit(h, e.body)
}

func (d *Decoder) floats(p *bundle.Points, h header, body []byte, within bundle.Span) bool {
	r, kind, times := codec.NewDecoder(body), h.kind&^uneven, d.times[:h.count]
	if h.kind&uneven != 0 {
		d.column(&r, times)
	}
	d.column(&r, d.values[:h.count])
	if r.Err() != nil || kind > floatBits {
		return false
	}
	first, interval := h.span.First, h.interval()
	at := func(i int) int64 {
		if h.kind&uneven != 0 {
			return first + times[i]
		}
		return first + int64(i)*interval
	}
	from, to := 0, h.count
	if h.span.Last > within.Last {
		to = sort.Search(to, func(i int) bool { return at(i) > within.Last })
	}
	if first < within.First {
		from = sort.Search(to, func(i int) bool { return at(i) >= within.First })
	}
	if from == to {
		return true
	}
	points := p.AddFloats(at(from), to-from)
	fill(points, at(from), interval, d.values[from:], kind)
	if h.kind&uneven != 0 {
		for i := range points {
			points[i].T = at(from + i)
		}
	}
	return true
}

// fill gives the points values, and even times from t on.
func fill(points []promql.FPoint, t, interval int64, values []int64, kind byte) {
	values = values[:len(points)]
	switch kind {
	case 0:
		for i, v := range values {
			points[i], t = promql.FPoint{T: t, F: float64(v)}, t+interval
		}
	case floatBits:
		for i, v := range values {
			points[i], t = promql.FPoint{T: t, F: math.Float64frombits(uint64(v))}, t+interval
		}
	default:
		scale := scales[kind]
		for i, v := range values {
			points[i], t = promql.FPoint{T: t, F: float64(v) / scale}, t+interval
		}
	}
}
