package chunk

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/rawstore/bundle"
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
	if e.body = e.body[:0]; h.kind == uneven {
		e.body = appendColumn(e.body, column)
	}
	h.kind |= toIntegers(column, points)
	e.body = appendColumn(e.body, column)
	e.emit(h, e.body)
}

func (d *Decoder) floats(p *bundle.Points, h header, body []byte, within bundle.Span) bool {
	r, kind := reader{rest: body}, h.kind&^uneven
	times := d.times[:h.count]
	if h.kind&uneven != 0 {
		d.column(&r, times)
		for i := range times {
			times[i] += h.span.First
		}
	} else {
		t, interval := h.span.First, h.interval()
		for i := range times {
			times[i], t = t, t+interval
		}
	}
	from := 0
	if h.span.Last > within.Last {
		to, _ := slices.BinarySearch(times, within.Last+1)
		times = times[:to]
	}
	if h.span.First < within.First {
		from, _ = slices.BinarySearch(times, within.First)
	}
	if d.column(&r, d.values[:h.count]); r.failed || kind > floatBits {
		return false
	}
	if from < len(times) {
		fill(p.AddFloats(times[from], len(times)-from), times[from:], d.values[from:], kind)
	}
	return true
}

func fill(points []promql.FPoint, times, values []int64, kind byte) {
	times, values = times[:len(points)], values[:len(points)]
	switch kind {
	case 0:
		for i := range points {
			points[i] = promql.FPoint{T: times[i], F: float64(values[i])}
		}
	case floatBits:
		for i := range points {
			points[i] = promql.FPoint{T: times[i], F: math.Float64frombits(uint64(values[i]))}
		}
	default:
		scale := scales[kind]
		for i := range points {
			points[i] = promql.FPoint{T: times[i], F: float64(values[i]) / scale}
		}
	}
}
