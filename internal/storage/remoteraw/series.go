package remoteraw

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

var encoders = sync.Pool{New: func() any { return new(chunk.Encoder) }}

// appendSeries appends four fields, each after its length: the labels' names and values, the
// floats as the raw store's chunks, the histograms' times, and the histograms. Those are not in
// Prometheus's chunks or protos, because the first rewrite hints and spans, and the second lose -0.
func appendSeries(dst []byte, s promql.Series) []byte {
	dst = appendField(dst, func(dst []byte) []byte {
		s.Metric.Range(func(l labels.Label) { dst = appendText(appendText(dst, l.Name), l.Value) })
		return dst
	})
	dst = appendField(dst, func(dst []byte) []byte {
		e := encoders.Get().(*chunk.Encoder)
		defer encoders.Put(e)
		return e.AppendFloats(dst, 0, s.Floats)
	})
	if len(s.Histograms) == 0 {
		return dst
	}
	column := make([]*histogram.FloatHistogram, len(s.Histograms))
	dst = appendField(dst, func(dst []byte) []byte {
		var last int64
		for i, p := range s.Histograms {
			dst = binary.AppendVarint(dst, p.T-last)
			last = p.T
			column[i] = p.H
		}
		return dst
	})
	return batch.AppendHistograms(dst, column)
}

func appendText[T string | []byte](dst []byte, text T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// appendField appends what fill does, after its length.
func appendField(dst []byte, fill func([]byte) []byte) []byte {
	start := len(dst)
	dst = fill(dst)
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(dst, start, binary.AppendUvarint(length[:0], uint64(len(dst)-start))...)
}

// A packedSeries is a storage.Series whose samples are decoded each time they are read.
type packedSeries struct {
	labels  labels.Labels
	samples []byte
	payer   *seriesSet // nil unless it is one of a select
}

func decodeSeries(data []byte, builder *labels.ScratchBuilder) (*packedSeries, error) {
	d := codec.NewDecoder(data)
	pairs := codec.NewDecoder(d.Bytes())
	for builder.Reset(); pairs.Len() > 0 && pairs.Err() == nil; {
		builder.Add(pairs.Text(), pairs.Text())
	}
	if !d.Require(pairs.Err() == nil && len(data)-d.Len() < maxLabels) {
		return nil, errDamaged
	}
	return &packedSeries{labels: builder.Labels(), samples: d.Rest()}, nil
}

// maxLabels is the length of a label at which Prometheus's builder panics.
const maxLabels = 1 << 24

// unpack decodes the samples. It appends the floats to buffer.
func (s *packedSeries) unpack(buffer []promql.FPoint) (series promql.Series, err error) {
	d := codec.NewDecoder(s.samples)
	points := bundle.Points{Floats: buffer}
	var floats chunk.Decoder
	if floats.Decode(&points, d.Bytes(), 0, bundle.Always) != nil || d.Err() != nil {
		return series, errDamaged
	}
	series = promql.Series{Metric: s.labels, Floats: points.Floats}
	if d.Len() > 0 {
		series.Histograms, err = decodeHistograms(d.Rest())
	}
	return series, err
}

func decodeHistograms(data []byte) (points []promql.HPoint, err error) {
	d := codec.NewDecoder(data)
	times := codec.NewDecoder(d.Bytes())
	for t := int64(0); times.Len() > 0 && times.Err() == nil; {
		t += times.Varint64()
		points = append(points, promql.HPoint{T: t})
	}
	if !d.Require(times.Err() == nil) {
		return nil, errDamaged
	}
	column, err := batch.DecodeHistograms(d.Rest(), len(points))
	if err != nil {
		return nil, errDamaged
	}
	for i, h := range column {
		points[i].H = h
	}
	return points, nil
}

func (s *packedSeries) Labels() labels.Labels { return s.labels }

func (s *packedSeries) Iterator(reuse chunkenc.Iterator) chunkenc.Iterator {
	it, ok := reuse.(*unpacked)
	if !ok {
		it = new(unpacked)
	}
	var series promql.Series
	series, it.err = s.unpack(it.floats[:0])
	if it.err == nil && s.payer != nil { // Its owner has afforded it, so it is not too large to decode first.
		it.err = s.payer.peak.Reach(s.payer.ctx, histogramBytes(series))
	}
	if it.err != nil {
		series = promql.Series{}
	}
	it.mixed = len(series.Histograms) > 0
	it.floats, it.Iterator = series.Floats, promql.NewStorageSeries(series).Iterator(it.Iterator)
	return it
}

func histogramBytes(s promql.Series) (bytes int64) {
	for _, p := range s.Histograms {
		bytes += int64(p.H.Size())
	}
	return bytes
}

// unpacked iterates over one series, and keeps its memory for the next.
type unpacked struct {
	chunkenc.Iterator
	floats []promql.FPoint
	mixed  bool // it has histograms too
	err    error
}

// AppendFloats implements engine.FloatAppender.
func (it *unpacked) AppendFloats(dst []promql.FPoint) (_ []promql.FPoint, all bool) {
	return append(dst, it.floats...), !it.mixed
}

// HasHistograms implements engine.HistogramTeller.
func (it *unpacked) HasHistograms() bool { return it.mixed }

func (it *unpacked) Err() error { return it.err }
