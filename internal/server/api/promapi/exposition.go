package promapi

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
)

// expose writes federated samples, and then the series that say what those lack.
func expose(format expfmt.Format, samples promql.Vector, external labels.Labels, counted *query.Answer) ([]byte, error) {
	slices.SortFunc(samples, func(a, b promql.Sample) int {
		return cmp.Or(strings.Compare(nameOf(a), nameOf(b)), cmp.Compare(typeOf(a), typeOf(b)), labels.Compare(a.Metric, b.Metric))
	})
	samples = slices.CompactFunc(samples, func(a, b promql.Sample) bool { return labels.Equal(a.Metric, b.Metric) })
	var families []*dto.MetricFamily
	var last *dto.MetricFamily
	leftOut := 0
	for _, s := range samples {
		isNative := s.H != nil && !s.H.UsesCustomBuckets()
		hasNoForm := nameOf(s) == "" || (isNative && format.FormatType() == expfmt.TypeTextPlain)
		if hasNoForm {
			leftOut++
			continue
		}
		if last.GetName() != nameOf(s) || last.GetType() != typeOf(s) {
			last = &dto.MetricFamily{Name: new(nameOf(s)), Type: new(typeOf(s))}
			families = append(families, last)
		}
		last.Metric = append(last.Metric, metricOf(s, external))
	}
	var body bytes.Buffer
	encoder := expfmt.NewEncoder(&body, format)
	for _, family := range append(families, lacksOf(counted, leftOut)...) {
		if err := encoder.Encode(family); err != nil {
			return nil, err
		}
	}
	return body.Bytes(), nil
}

func nameOf(s promql.Sample) string { return s.Metric.Get(model.MetricNameLabel) }

func typeOf(s promql.Sample) dto.MetricType {
	switch {
	case s.H == nil:
		return dto.MetricType_UNTYPED
	case s.H.CounterResetHint == histogram.GaugeType && !s.H.UsesCustomBuckets():
		return dto.MetricType_GAUGE_HISTOGRAM
	}
	return dto.MetricType_HISTOGRAM
}

func pair(name, value string) *dto.LabelPair { return &dto.LabelPair{Name: &name, Value: &value} }

func metricOf(s promql.Sample, external labels.Labels) *dto.Metric {
	m := &dto.Metric{TimestampMs: new(s.T)}
	s.Metric.Range(func(l labels.Label) {
		if l.Name != model.MetricNameLabel {
			m.Label = append(m.Label, pair(l.Name, l.Value))
		}
	})
	external.Range(func(l labels.Label) {
		if !s.Metric.Has(l.Name) {
			m.Label = append(m.Label, pair(l.Name, l.Value))
		}
	})
	if !s.Metric.Has(model.InstanceLabel) && !external.Has(model.InstanceLabel) { // Or the scraper would add its target's.
		m.Label = append(m.Label, pair(model.InstanceLabel, ""))
	}
	if s.H == nil {
		m.Untyped = &dto.Untyped{Value: new(s.F)}
	} else {
		m.Histogram = histogramOf(s.H)
	}
	return m
}

// histogramOf gives one with custom buckets as the classic histogram that it was made from.
func histogramOf(h *histogram.FloatHistogram) *dto.Histogram {
	out := &dto.Histogram{SampleCountFloat: new(h.Count), SampleSum: new(h.Sum)}
	if h.UsesCustomBuckets() {
		counts := map[int32]float64{}
		for buckets := h.PositiveBucketIterator(); buckets.Next(); {
			counts[buckets.At().Index] = buckets.At().Count
		}
		var below float64
		for i, bound := range h.CustomValues {
			below += counts[int32(i)]
			out.Bucket = append(out.Bucket, &dto.Bucket{UpperBound: new(bound), CumulativeCountFloat: new(below)})
		}
		return out
	}
	out.Schema, out.ZeroThreshold, out.ZeroCountFloat = new(h.Schema), new(h.ZeroThreshold), new(h.ZeroCount)
	out.PositiveSpan, out.PositiveCount = spansOf(h.PositiveSpans), h.PositiveBuckets
	out.NegativeSpan, out.NegativeCount = spansOf(h.NegativeSpans), h.NegativeBuckets
	if len(out.PositiveSpan)+len(out.NegativeSpan) == 0 { // An empty span is the format's sign of a native histogram.
		out.PositiveSpan = spansOf([]histogram.Span{{}})
	}
	return out
}

func spansOf(spans []histogram.Span) (all []*dto.BucketSpan) {
	for _, s := range spans {
		all = append(all, &dto.BucketSpan{Offset: new(s.Offset), Length: new(s.Length)})
	}
	return all
}

// lacksOf returns series without timestamps or an instance, which the scraper takes as those of its target.
func lacksOf(counted *query.Answer, leftOut int) []*dto.MetricFamily {
	gauge := func(v float64, with ...*dto.LabelPair) *dto.Metric {
		return &dto.Metric{Label: with, Gauge: &dto.Gauge{Value: &v}}
	}
	family := func(name, help string, metrics ...*dto.Metric) *dto.MetricFamily {
		return &dto.MetricFamily{Name: new("vouch_federate_" + name), Help: &help, Type: new(dto.MetricType_GAUGE), Metric: metrics}
	}
	producers := counted.Certificate.Producers
	clean := 0.0
	if producers.AbsentCount+len(counted.Warnings)+leftOut == 0 {
		clean = 1
	}
	families := []*dto.MetricFamily{
		family("clean", "1 if nothing is missing from this scrape.", gauge(clean)),
		family("absent_producers", "Producers whose samples this scrape may lack.", gauge(float64(producers.AbsentCount))),
		family("left_out_series", "Series that this format cannot hold, such as native histograms in text.", gauge(float64(leftOut))),
	}
	var named []*dto.Metric
	seen := map[[2]string]bool{}
	for _, p := range producers.Absent {
		if key := [2]string{p.ID, p.State}; !seen[key] { // A producer has an entry for each of its members.
			seen[key] = true
			named = append(named, gauge(1, pair("producer", p.ID), pair("state", p.State)))
		}
	}
	if named != nil {
		families = append(families, family("absent", "The first of those producers.", named...))
	}
	return families
}
