package bundle

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// lookBehind is enough to meet the scrape before the first that is wanted.
const lookBehind = 2 * 60_000

// HasHistogram reports whether a source that meets a histogram should add it to a read buffer of the
// span. One from just before serves HintResets.
func (s Span) HasHistogram(t int64) bool {
	return t <= s.Last && (s.First <= t || uint64(s.First-t) <= lookBehind)
}

// HintResets gives the histograms of a finished read buffer the hints that Prometheus's storage would,
// and drops those from before their spans.
func (r *ReadBuffer) HintResets() {
	for slot := range r.Wanted.All() {
		p := &r.Points[slot]
		for i, point := range p.Histograms {
			switch h := point.H; {
			case h.CounterResetHint == histogram.CounterReset:
				h.CounterResetHint = histogram.UnknownCounterReset
			case i > 0 && isCounter(h) && isCounter(p.Histograms[i-1].H) && !h.DetectReset(p.Histograms[i-1].H):
				h.CounterResetHint = histogram.NotCounterReset
			}
		}
		p.Histograms = slices.DeleteFunc(p.Histograms, func(p promql.HPoint) bool { return p.T < r.Spans[slot].First })
	}
}

func isCounter(h *histogram.FloatHistogram) bool {
	return h.CounterResetHint != histogram.GaugeType && !value.IsStaleNaN(h.Sum)
}
