package chunk

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/storage/rawstore/bundle"
)

// Plain changes h into the form in which it is kept. Prometheus's chunks give a histogram empty
// buckets, and the hint that it is no reset, according to its neighbours, which late samples change.
func Plain(h *histogram.FloatHistogram) *histogram.FloatHistogram {
	if value.IsStaleNaN(h.Sum) {
		return &histogram.FloatHistogram{Sum: h.Sum}
	}
	if h.CounterResetHint == histogram.NotCounterReset {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return h.Compact(0)
}

// histograms emits as many of the points as go into one chunk, which a reset or a new schema ends.
func (e *Encoder) histograms(points []promql.HPoint) (n int, err error) {
	var c chunkenc.Chunk = chunkenc.NewFloatHistogramChunk()
	app, err := c.Appender()
	if err != nil {
		return 0, err
	}
	for ; n < len(points); n++ {
		next, recoded, nextApp, err := app.AppendFloatHistogram(nil, 0, points[n].T, points[n].H, false)
		if err != nil {
			return 0, err
		} else if recoded {
			c, app = next, nextApp
		} else if next != nil {
			break
		}
	}
	e.emit(header{histograms, n, bundle.Span{First: points[0].T, Last: points[n-1].T}}, c.Bytes())
	return n, nil
}

// decodeHistograms trusts the body as Prometheus does, on the strength of a checksum.
func decodeHistograms(p *bundle.Points, body []byte, within bundle.Span) bool {
	const headerBytes = 3
	if len(body) < headerBytes {
		return false
	}
	var c chunkenc.FloatHistogramChunk
	c.Reset(body)
	it := c.Iterator(nil)
	for reset := c.GetCounterResetHeader() == chunkenc.CounterReset; it.Next() != chunkenc.ValNone; reset = false {
		if within.HasHistogram(it.AtT()) {
			t, h := it.AtFloatHistogram(new(histogram.FloatHistogram)) // With nil, they would share spans.
			if reset {
				h.CounterResetHint = histogram.CounterReset
			}
			p.AddHistogram(t, Plain(h))
		}
	}
	return it.Err() == nil
}
