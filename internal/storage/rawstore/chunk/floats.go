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
	if toWholeNumbers(column, points) {
		return 0
	}
	for kind, scale := range scales {
		fits := kind > 0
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

// toWholeNumbers is for a scale of 1, which takes no rounding and no division.
func toWholeNumbers(column []int64, points []promql.FPoint) (fits bool) {
	for i, p := range points {
		column[i] = int64(p.F)
		if !(math.Abs(p.F) < 1<<62) || math.Float64bits(float64(column[i])) != math.Float64bits(p.F) {
			return false
		}
	}
	return true
}

// interval is the time between samples, if they are evenly spaced.
func (h header) interval() int64 { return (h.span.Last - h.span.First) / int64(max(1, h.count-1)) }

func (e *Encoder) floats(points []promql.FPoint) {
	h := header{count: len(points), span: spanOf(points)}
	column, interval := e.column[:len(points)], h.interval()
	for i, p := range points {
		column[i] = p.T - h.span.First
		if column[i] != int64(i)*interval || interval < 0 {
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
	if !d.load(h, body, false) {
		return false
	}
	from := 0
	to := d.upTo(within.Last)
	if h.span.First < within.First {
		from = d.upTo(within.First - 1)
	}
	if from < to {
		d.fill(p.AddFloats(d.at(from), to-from), from)
	}
	return true
}

// load decodes a chunk of floats as far as integers. If few of them are wanted, it may leave them packed.
func (d *Decoder) load(h header, body []byte, few bool) bool {
	r := codec.NewDecoder(body)
	d.header, d.step = h, h.interval()
	if h.kind&uneven != 0 {
		d.column(&r, d.times[:h.count])
	}
	d.sparse = few && h.kind&^uneven < floatBits && d.ends.open(r.Rest(), h.count)
	if !d.sparse {
		d.rising = d.column(&r, d.values[:h.count])
	}
	return r.Err() == nil && h.kind&^uneven <= floatBits
}

// at is the time of a loaded sample.
func (d *Decoder) at(i int) int64 {
	if d.kind&uneven != 0 {
		return d.span.First + d.times[i]
	}
	return d.span.First + int64(i)*d.step
}

// upTo counts the loaded samples at or before a time.
func (d *Decoder) upTo(t int64) int {
	switch {
	case t >= d.span.Last:
		return d.count
	case t < d.span.First:
		return 0
	case d.kind&uneven == 0 && d.step > 0:
		return min(d.count, int((t-d.span.First)/d.step)+1)
	}
	return sort.Search(d.count, func(i int) bool { return d.at(i) > t })
}

// fill gives the points the loaded samples from one on.
func (d *Decoder) fill(points []promql.FPoint, from int) {
	fill(points, d.at(from), d.step, d.values[from:], d.kind&^uneven)
	if d.kind&uneven != 0 {
		for i := range points {
			points[i].T = d.at(from + i)
		}
	}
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
