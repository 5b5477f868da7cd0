package stream

import (
	"github.com/prometheus/prometheus/model/histogram"

	"vouch/internal/wire/batch"
)

// A batch is divided before it is encoded, by upper bounds on what its parts can take.
const (
	maxMetadataBytes = batch.MaxBytes / 8
	maxPartialBytes  = batch.MaxBytes / 4
	maxSampleBytes   = batch.MaxBytes / 2 // all of a batch's samples, with their series list
	numberBytes      = 10
)

// Fits reports whether a batch can hold the sample.
func (s Sample) Fits() bool { return 2*int(s.Labels.ByteSize())+histogramBytes(s.H) < maxSampleBytes/2 }

// fit returns b as batches that are each within batch.MaxBytes. Only the last moves the seal on
// from previous. Metadata, exemplars and partials that do not fit are left out, and the shard repairs the last.
func fit(b batch.Batch, previous int64) []batch.Batch {
	b.Metadata = within(maxMetadataBytes, b.Metadata, metadataBytes)
	b.Exemplars = within(batch.MaxExemplarBytes, b.Exemplars, batch.Exemplar.Bytes)
	b.Partials = within(maxPartialBytes, b.Partials, partialBytes)
	if sampleBytes(&b.Samples) <= maxSampleBytes {
		return []batch.Batch{b}
	}
	first := b
	first.Seal = previous
	first.Metadata = nil
	first.Exemplars = nil
	first.Partials = nil
	first.Samples, b.Samples = b.Samples.Halves()
	first.Samples.Digest, b.Samples.Digest = first.Samples.SeriesList.Digest(), b.Samples.SeriesList.Digest()
	return append(fit(first, previous), fit(b, previous)...)
}

func within[T any](limit int, list []T, size func(T) int) []T {
	for i, item := range list {
		limit -= size(item)
		if limit < 0 {
			return list[:i]
		}
	}
	return list
}

// memoryBytes is roughly what a batch takes until it is acknowledged.
func memoryBytes(b *batch.Batch) int {
	n := sampleBytes(&b.Samples)
	for _, p := range b.Partials {
		n += partialBytes(p)
	}
	for _, e := range b.Exemplars {
		n += e.Bytes()
	}
	return n
}

func sampleBytes(s *batch.Samples) int {
	n := len(s.SeriesList) + numberBytes*(len(s.Ends)+2*len(s.Times)) + batch.NoteBytes*len(s.Notes)
	for _, h := range s.Histograms {
		n += histogramBytes(h)
	}
	return n
}

func histogramBytes(h *histogram.FloatHistogram) int {
	if h == nil {
		return 0
	}
	const fixedFields = 12
	return numberBytes * (fixedFields + len(h.PositiveSpans) + len(h.NegativeSpans) +
		len(h.PositiveBuckets) + len(h.NegativeBuckets) + len(h.CustomValues))
}

func metadataBytes(m batch.Metadata) int {
	return 2*numberBytes + len(m.Metric) + len(m.Type) + len(m.Unit) + len(m.Help)
}

func partialBytes(p batch.Partials) int { return 5*numberBytes + len(p.ViewList) + len(p.Rows) }
