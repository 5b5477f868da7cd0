package importer

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/batch"
)

// A history is one producer's samples in a slice.
//
// Only the up of its scrape tells a shard whether a stale marker is a failure or an ending. So no marker
// may come before that, and one that is older than its series' newest sample must come with it.
type history struct {
	producer string
	job      batch.Import
	samples  batch.Samples
	ups      batch.Samples  // those of them that are a target's up
	failed   map[int64]bool // the times at which the up of any target turned to 0, imported or not
	size     int            // as by sizeOf
	encoded  []byte         // of all the samples, once that is known to be one batch
}

// whole returns one batch with all the samples, or nil if they should be divided.
func (h *history) whole() []byte {
	if h.encoded == nil {
		h.encoded = h.encode(h.samples)
	}
	return h.encoded
}

// inBatches visits the batches in the order in which to send them, with how many samples each counts for.
func (h *history) inBatches(visit func(encoded []byte, samples int) error) error {
	if encoded := h.whole(); encoded != nil {
		return visit(encoded, len(h.samples.Times))
	}
	if len(h.ups.Times) > 0 {
		if err := h.inParts(h.ups, func(encoded []byte, _ int) error { return visit(encoded, 0) }); err != nil {
			return err
		}
	}
	return h.inParts(h.samples, visit)
}

// inParts halves samples until each part is small enough.
func (h *history) inParts(part batch.Samples, visit func(encoded []byte, samples int) error) error {
	if encoded := h.encode(part); encoded != nil {
		return visit(encoded, len(part.Times))
	}
	first, second := part.Halves()
	if err := h.inParts(first, visit); err != nil {
		return err
	}
	return h.inParts(second, visit)
}

// encode returns a batch with some samples and all that explains their stale markers, or nil if those should be divided.
func (h *history) encode(part batch.Samples) []byte {
	divisible := len(part.Times) > 1
	if len(part.Times) > batchSamples {
		return nil
	}
	b, marked := batch.Batch{Producer: h.producer, Kind: batch.Push, Imported: true, Import: h.job, Samples: part}, markedIn(&part)
	if ups := h.upsAt(marked); len(ups.Times) > 0 && len(part.Times) < len(h.samples.Times) {
		b.Samples = batch.Join(&part, &ups)
	}
	for t := range marked {
		if h.failed[t] && !slices.Contains(h.ups.Times, t) { // Its up is another producer's, as for a Pushgateway, or is left out.
			b.Failing = append(b.Failing, t)
		}
	}
	slices.Sort(b.Failing)
	encoded := b.AppendTo(nil)
	if divisible && (len(encoded) > batch.MaxBytes || len(b.Failing) > maxFailing) {
		return nil
	}
	return encoded
}

func isMarker(s *batch.Samples, i int) bool {
	if s.Histograms != nil && s.Histograms[i] != nil {
		return value.IsStaleNaN(s.Histograms[i].Sum)
	}
	return value.IsStaleNaN(s.Floats[i])
}

// markedIn returns the times of the stale markers among some samples.
func markedIn(s *batch.Samples) map[int64]bool {
	marked := map[int64]bool{}
	for i, t := range s.Times {
		if isMarker(s, i) {
			marked[t] = true
		}
	}
	return marked
}

// upsAt returns the samples of up at some times.
func (h *history) upsAt(times map[int64]bool) (ups batch.Samples) {
	if len(times) == 0 {
		return ups
	}
	names, _ := h.ups.SeriesList.Decode() // It was made here.
	for series, name := range names {
		had := len(ups.Times)
		for i, end := h.ups.Bounds(series); i < end; i++ {
			if times[h.ups.Times[i]] {
				ups.Append(h.ups.Times[i], h.ups.Floats[i], nil)
			}
		}
		if len(ups.Times) > had {
			ups.Add(name, nil, nil)
		}
	}
	return ups
}
