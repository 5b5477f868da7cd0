package receive

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// maxOTLPAttributes is for a point or a resource, whose translation takes time by their square. No series has as many labels.
const maxOTLPAttributes = 512

// A screening takes out of a resource the points that cannot be saved. The translator would leave a metric at the
// first of those, without saying which metric, and would save a point that has no value as 0.
type screening struct {
	refusals *refusals
	metric   string
	times    []pcommon.Timestamp // of the points that are kept
}

// screen refuses a resource's bad points, and returns the times of the others.
func (p *push) screen(resource pmetric.ResourceMetrics) []pcommon.Timestamp {
	s := screening{refusals: &p.refusals}
	for _, scope := range resource.ScopeMetrics().All() {
		for _, m := range scope.Metrics().All() {
			s.metric = m.Name()
			switch m.Type() {
			case pmetric.MetricTypeGauge:
				m.Gauge().DataPoints().RemoveIf(s.refusesNumber)
			case pmetric.MetricTypeSum:
				m.Sum().DataPoints().RemoveIf(s.refusesNumber)
			case pmetric.MetricTypeHistogram:
				m.Histogram().DataPoints().RemoveIf(s.refusesHistogram)
			case pmetric.MetricTypeExponentialHistogram:
				m.ExponentialHistogram().DataPoints().RemoveIf(s.refusesExponential)
			case pmetric.MetricTypeSummary:
				m.Summary().DataPoints().RemoveIf(func(point pmetric.SummaryDataPoint) bool { return s.refuses(point, "") })
			}
		}
	}
	return s.times
}

func (s *screening) refusesNumber(point pmetric.NumberDataPoint) bool {
	point.Exemplars().RemoveIf(unstorable)
	if point.ValueType() == pmetric.NumberDataPointValueTypeEmpty && !point.Flags().NoRecordedValue() {
		return s.refuses(point, "it has no value")
	}
	return s.refuses(point, "")
}

func (s *screening) refusesHistogram(point pmetric.HistogramDataPoint) bool {
	point.Exemplars().RemoveIf(unstorable)
	if point.Flags().NoRecordedValue() { // It ends all of the histogram's series, and need not state a sum for that.
		point.SetSum(0)
	}
	return s.refuses(point, "")
}

func (s *screening) refusesExponential(point pmetric.ExponentialHistogramDataPoint) bool {
	point.Exemplars().RemoveIf(unstorable)
	if point.Scale() < histogram.ExponentialSchemaMin {
		return s.refuses(point, fmt.Sprintf("its scale is under %d", histogram.ExponentialSchemaMin))
	}
	if point.Positive().BucketCounts().Len()+point.Negative().BucketCounts().Len() > maxHistogramBytes { // Each may be one byte on the wire, and a hundred in translation.
		return s.refuses(point, fmt.Sprintf("it has more than %d buckets", maxHistogramBytes))
	}
	if math.IsInf(point.ZeroThreshold(), 0) {
		return s.refuses(point, "its zero threshold is infinite")
	}
	markThreshold(point)
	return s.refuses(point, "")
}

// unstorable is no reason to refuse the exemplar's point, as in remote write.
func unstorable(e pmetric.Exemplar) bool {
	return e.ValueType() == pmetric.ExemplarValueTypeEmpty || overBounds(e.FilteredAttributes()) != ""
}

// overBounds says why some attributes cannot be made labels, if so. A list or a map becomes JSON, which may be
// six times as long as it was sent, and Prometheus panics at a label of 16 MiB.
func overBounds(attributes pcommon.Map) (why string) {
	if attributes.Len() > maxOTLPAttributes {
		return fmt.Sprintf("it has more than %d attributes", maxOTLPAttributes)
	}
	nested := 0
	for _, value := range attributes.All() {
		if value.Type() == pcommon.ValueTypeSlice || value.Type() == pcommon.ValueTypeMap {
			nested += len(value.AsString())
		}
	}
	if nested > maxLabelBytes {
		return fmt.Sprintf("its attributes take more than %d bytes", maxLabelBytes)
	}
	return ""
}

// refuses takes what is wrong with a point of its type, if anything is.
func (s *screening) refuses(point otlpPoint, why string) bool {
	why = cmp.Or(overBounds(point.Attributes()), why)
	for key := range point.Attributes().All() {
		if why == "" && !strings.ContainsFunc(key, isLetterOrDigit) {
			why = fmt.Sprintf("its attribute %.200q has no Latin letter or digit, and so makes no label name", key)
		}
	}
	if why == "" {
		s.times = append(s.times, point.Timestamp())
	} else {
		s.refusals.add("a point of metric %.200q at %d: %s", s.metric, point.Timestamp()/1e6, why)
	}
	return why != ""
}

func isLetterOrDigit(r rune) bool {
	return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
}
