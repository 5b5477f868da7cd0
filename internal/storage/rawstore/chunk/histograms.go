package chunk

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/promql/window"
	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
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

// Prometheus's appender pads each histogram to all the buckets of its chunk, and writes the chunk anew for each
// new bucket. So each histogram allows for only so much of that work, which is counted in buckets.
const workPerBucket, workPerHistogram = 8, 256

// histograms emits as many of the points as go into one chunk. A reset or a new schema ends that, and so do
// layouts that differ too much.
func (e *Encoder) histograms(points []promql.HPoint) (n int, err error) {
	var c chunkenc.Chunk = chunkenc.NewFloatHistogramChunk()
	app, err := c.Appender()
	if err != nil {
		return 0, err
	}
	for width, allowed, rewritten := 0, 0, 0; n < len(points); n++ {
		h := *points[n].H // The appender pads what it is given, and the aggregates go on to compare with the original.
		allowed += workPerHistogram + workPerBucket*buckets(&h)
		if rewritten+(n+1)*max(width, buckets(&h)) > allowed {
			break
		}
		next, recoded, nextApp, err := app.AppendFloatHistogram(nil, 0, points[n].T, &h, false)
		width = buckets(&h)
		if err != nil {
			return 0, err
		} else if recoded {
			c = next
			app = nextApp
			rewritten += n * width
		} else if next != nil {
			break
		}
	}
	e.emit(header{histograms, n, bundle.Span{First: points[0].T, Last: points[n-1].T}}, c.Bytes())
	return n, nil
}

func buckets(h *histogram.FloatHistogram) int { return len(h.PositiveBuckets) + len(h.NegativeBuckets) }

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

// blockHistograms is less than for floats, since each takes a hundred times as long to decode.
const blockHistograms = 2 * maxSamples

// histogramBlocks emits histograms, and leaves them collected in e.all unless they fit in one chunk.
func (e *Encoder) histogramBlocks(points []promql.HPoint) error {
	needs := window.Steps
	if len(points) > blockSamples {
		needs |= window.Sum
	}
	e.all.Start(needs, everything)
	for block := range slices.Chunk(points, blockHistograms) {
		e.description = e.description[:0]
		if len(points) > maxSamples {
			e.collected.Start(needs, everything)
			e.collected.AddHistogramPoints(block)
			e.all.AddSeries(&e.collected)
			e.description = describeHistograms(e.description, block, &e.collected)
		}
		chunks := func() error { return e.histogramChunks(block) }
		var err error
		if len(e.description) > 0 && len(points) > len(block) {
			err = e.nest(header{histogramAggregate, 1, bundle.Span{First: block[0].T, Last: block[len(block)-1].T}}, e.description, chunks)
		} else {
			err = chunks()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Encoder) histogramChunks(points []promql.HPoint) error {
	for len(points) > 0 {
		n, err := e.histograms(points[:min(len(points), maxSamples)])
		if err != nil {
			return err
		}
		points = points[n:]
	}
	return nil
}

// describeHistograms appends nothing if their layout changes, or a stale marker is at either end. Otherwise:
//
//	| count | resets | changes | the first and the last, after their length | sums |
func describeHistograms(dst []byte, points []promql.HPoint, s *window.Series) []byte {
	if len(s.Aggregates) != 1 || s.Aggregates[0].First.T != points[0].T || s.Aggregates[0].Last.T != points[len(points)-1].T {
		return dst
	}
	dst = appendCounts(dst, &s.Aggregates[0])
	dst = appendField(dst, batch.AppendHistograms(nil, []*histogram.FloatHistogram{s.Ends[0].First, s.Ends[0].Last}))
	if len(s.Sums) > 0 {
		dst = s.Total().AppendTo(dst)
	}
	return dst
}

// addDescribedHistograms is addDescribed of histograms.
func addDescribedHistograms(into *window.Series, span bundle.Span, description []byte) (added bool, _ error) {
	r := codec.NewDecoder(description)
	a := readCounts(&r)
	encoded := r.Bytes()
	if !enough(into.Needs, &a, &r) {
		return false, r.Err()
	}
	ends, err := batch.DecodeHistograms(encoded, 2)
	// Files from before version 0.3 may count too many changes of a gauge histogram, so its samples are read for that too.
	if err != nil || into.Needs&(window.Rising|window.Steps) != 0 && ends[0].CounterResetHint == histogram.GaugeType {
		return false, err
	}
	a.First, a.Last = promql.FPoint{T: span.First, F: ends[0].Count}, promql.FPoint{T: span.Last, F: ends[1].Count}
	into.AddHistograms(&a, window.Ends{First: ends[0], Last: ends[1]})
	if into.Needs&(window.Sum|window.Squares) == window.Sum {
		err = into.Total().Merge(r.Rest())
	}
	return true, err
}
