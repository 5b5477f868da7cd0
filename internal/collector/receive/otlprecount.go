package receive

import (
	"context"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A reply to OTLP counts the points that were rejected, while shards and the gateway refuse samples. A classic histogram's point
// is many of those, and target_info is none. Nothing keeps track of that on the way. A push of which samples were refused is decoded
// again, with the number of its point as each sample's value, and its batches go to a recount in place of the cluster.

// noPoint is the value of a sample that the gateway has added.
const noPoint = -1

// An unsavedPart is a batch of which some samples were refused.
type unsavedPart struct {
	first, samples int             // its place in its piece, and its length
	refused        batch.SampleSet // empty if they all were
}

// A pointCounter numbers the points that are translated.
type pointCounter struct {
	sent, translated int
	afterSum         bool // the last sample was the sum of a point that has further ones
}

// number returns the point of the translator's next sample. That gives a classic point's sum, if any, then its count, and then the rest.
func (c *pointCounter) number(series labels.Labels, of model.MetricType, family string, isNative bool) int {
	begins := true
	if isClassic := !isNative && (of == model.MetricTypeHistogram || of == model.MetricTypeSummary); isClassic {
		suffix := strings.TrimPrefix(series.Get(model.MetricNameLabel), family)
		begins = suffix == "_sum" || suffix == "_count" && !c.afterSum
		c.afterSum = suffix == "_sum"
	}
	if begins {
		c.translated++
	}
	return c.translated - 1
}

// A recount finds the translated points of which some sample is not saved.
type recount struct {
	unsaved map[pieceKey][]unsavedPart
	lacking []int // by point: its samples that are not known to be saved
}

// rejectedPoints counts those of an export that has its verdicts. first is what it was first decoded to.
func (r *receiver) rejectedPoints(ctx context.Context, proto protocol, body []byte, first decoded, result *result) (int, error) {
	rejected := first.untranslated
	if result.count() == first.refusals { // Nothing was refused after its translation.
		return rejected, nil
	}
	c := &recount{unsaved: result.unsaved}
	out, err := r.prepare(ctx, proto, body, pass{recount: c})
	if err != nil {
		return 0, err
	}
	out.release()
	for _, lacks := range c.lacking {
		if lacks > 0 {
			rejected++
		}
	}
	return rejected, nil
}

// mark overwrites the values that one call of the translator has added, of which the last is a point's. The point may be noPoint.
func (c *recount) mark(values []float64, point int) {
	for i := range values {
		values[i] = noPoint
	}
	if point == noPoint {
		return
	}
	values[len(values)-1] = float64(point)
	if point == len(c.lacking) {
		c.lacking = append(c.lacking, 0)
	}
	c.lacking[point]++
}

// take is given the whole batch of a piece, which may have been sent in several.
func (c *recount) take(b *batch.Batch) {
	for _, part := range c.unsaved[keyOf(b)] {
		for i := range min(part.samples, len(b.Samples.Floats)-part.first) {
			if part.refused == "" || part.refused.Has(i) {
				b.Samples.Floats[part.first+i] = noPoint
			}
		}
	}
	for _, point := range b.Samples.Floats {
		if point != noPoint {
			c.lacking[int(point)]--
		}
	}
}

func keyOf(b *batch.Batch) pieceKey { return pieceKey{b.Producer, b.HAReplica, b.Stream} }
