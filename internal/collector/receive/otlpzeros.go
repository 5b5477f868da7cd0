package receive

import (
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"vouch/internal/wire/batch"
)

// A cumulative point says when it began to count. If that was lately, a zero at that time goes with it. Otherwise the
// first increments of each new series would count for nothing, and a restart could pass unseen. Every export of the first
// minutes has the same zero, so it takes no state and any gateway will do.
const (
	minStartAge = 1000    // Some senders give the time of the first measurement as the start.
	maxStartAge = 300_000 // An older zero would put a long time's increase into a short window.
)

func isYoung(start, t int64) bool {
	return start > 0 && t-start >= minStartAge && t-start <= maxStartAge
}

// hasStartZero reports whether a sample, of a metric of some type, is known to have been zero at its start.
func hasStartZero(of model.MetricType, set labels.Labels, start, t int64) bool {
	if !isYoung(start, t) {
		return false
	}
	if of == model.MetricTypeSummary {
		return !set.Has(model.QuantileLabel)
	}
	return of == model.MetricTypeCounter || of == model.MetricTypeHistogram
}

// addStartZero adds the zero of a number or, if h is not nil, of a histogram like it.
func (p *push) addStartZero(wire []byte, start int64, h *histogram.Histogram) error {
	if h != nil {
		if _, err := batch.Storable(h, nil); err != nil {
			return nil // It is about to be refused.
		}
	}
	p.samples.Starts = append(p.samples.Starts, uint32(len(p.samples.Times)))
	if h == nil {
		return p.addFloat(start, 0)
	}
	empty := &histogram.Histogram{CounterResetHint: histogram.CounterReset, Schema: h.Schema, ZeroThreshold: h.ZeroThreshold, CustomValues: h.CustomValues}
	return p.addHistogram(wire, start, empty, nil)
}

// thresholdLabel carries the width of an exponential histogram's zero bucket through the translator, which drops it.
const thresholdLabel = "__zero_threshold__"

func markThreshold(point pmetric.ExponentialHistogramDataPoint) {
	point.Attributes().Remove(thresholdLabel)
	if point.ZeroThreshold() > 0 {
		point.Attributes().PutStr(thresholdLabel, strconv.FormatFloat(point.ZeroThreshold(), 'g', -1, 64))
	}
}

// takeThreshold undoes markThreshold.
func takeThreshold(set labels.Labels, h *histogram.Histogram) labels.Labels {
	threshold, err := strconv.ParseFloat(set.Get(thresholdLabel), 64)
	if err != nil {
		return set
	}
	h.ZeroThreshold = threshold
	return labels.NewBuilder(set).Del(thresholdLabel).Labels()
}
