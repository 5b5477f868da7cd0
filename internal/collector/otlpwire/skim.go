package otlpwire

import (
	"math"

	"vouch/internal/wire/codec"
)

// The fields on the way to the points.
const (
	RequestResource   = 1<<3 | codec.Nested
	resourceScope     = 2<<3 | codec.Nested
	scopeMetric       = 2<<3 | codec.Nested
	metricGauge       = 5<<3 | codec.Nested
	metricSum         = 7<<3 | codec.Nested
	metricHistogram   = 9<<3 | codec.Nested
	metricExponential = 10<<3 | codec.Nested
	metricSummary     = 11<<3 | codec.Nested
	dataPoint         = 1<<3 | codec.Nested
)

// A Skimmer reads one resource after another. The zero value lacks only IsYoung.
type Skimmer struct {
	// IsYoung reports whether a cumulative point, by its start and its time in milliseconds, stands for more than one sample.
	IsYoung func(start, t int64) bool

	// Shape is the resource without its times, values and lengths. Resources with one shape have the same series in the same order.
	Shape []byte
	// Times and Values have a sample for each series but target_info, in the order of Prometheus's translator.
	Times  []int64
	Values []float64
	// First and Last bound the times.
	First, Last int64
	// Points counts the metrics too, as MaxPoints does.
	Points int
}

// Skim takes a ResourceMetrics. It reports false unless that is sound, and has only numbers, classic histograms and summaries,
// of which none is young or has an exemplar.
func (s *Skimmer) Skim(resource []byte) bool {
	*s = Skimmer{IsYoung: s.IsYoung, Shape: s.Shape[:0], Times: s.Times[:0], Values: s.Values[:0], First: math.MaxInt64}
	return s.each(resource, resourceScope, s.scope) && len(s.Times) > 0
}

func (s *Skimmer) scope(wire []byte) bool { return s.each(wire, scopeMetric, s.metric) }

// endOfMessage stands in a shape for the message's length. No field has it for a tag.
const endOfMessage = 0

// each visits one field of a message, and keeps the others in the shape.
func (s *Skimmer) each(wire []byte, tag uint64, visit func([]byte) bool) bool {
	m := codec.Message{Rest: wire}
	for before := wire; m.Next(); before = m.Rest {
		if m.Tag != tag {
			s.keep(before, m.Rest)
			continue
		}
		s.Shape = append(s.Shape, byte(tag))
		if !visit(m.Bytes) || s.Points > MaxPoints || len(s.Times) > MaxPoints {
			return false
		}
	}
	s.Shape = append(s.Shape, endOfMessage)
	return m.Err == nil
}

// keep adds the field that was just read to the shape.
func (s *Skimmer) keep(before, after []byte) {
	s.Shape = append(s.Shape, before[:len(before)-len(after)]...)
}

func (s *Skimmer) metric(wire []byte) bool {
	s.Points++
	hasData := false
	m := codec.Message{Rest: wire}
	for before := wire; m.Next(); before = m.Rest {
		var visit func([]byte) bool
		switch m.Tag {
		case metricGauge:
			visit = s.gaugePoint
		case metricSum:
			visit = s.sumPoint
		case metricHistogram:
			visit = s.histogramPoint
		case metricSummary:
			visit = s.summaryPoint
		case metricExponential:
			return false
		default:
			s.keep(before, m.Rest)
			continue
		}
		s.Shape = append(s.Shape, byte(m.Tag))
		if hasData || !s.each(m.Bytes, dataPoint, visit) {
			return false
		}
		hasData = true
	}
	s.Shape = append(s.Shape, endOfMessage)
	return m.Err == nil
}
