package batch

import (
	"encoding/binary"
	"slices"

	"vouch/internal/wire/codec"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// Add appends one series. It clears Digest, which no longer describes the series list.
func (s *Samples) Add(l labels.Labels, floats []promql.FPoint, histograms []promql.HPoint) {
	s.SeriesList = s.SeriesList.Append(l)
	s.Digest = Digest{}
	for _, p := range floats {
		s.Append(p.T, p.F, nil)
	}
	for _, p := range histograms {
		s.Append(p.T, 0, p.H)
	}
	s.Ends = append(s.Ends, uint32(len(s.Times)))
}

// Append adds a sample to the columns: h, or f if h is nil. The caller keeps Ends.
func (s *Samples) Append(t int64, f float64, h *histogram.FloatHistogram) {
	if h != nil && s.Histograms == nil {
		s.Histograms = make([]*histogram.FloatHistogram, len(s.Times))
	}
	s.Times = append(s.Times, t)
	s.Floats = append(s.Floats, f)
	if s.Histograms != nil {
		s.Histograms = append(s.Histograms, h)
	}
}

// Reset empties the samples and keeps the columns' memory, but not the series list's, which may be shared.
func (s *Samples) Reset() {
	*s = Samples{Ends: s.Ends[:0], Times: s.Times[:0], Floats: s.Floats[:0]}
}

// Bounds returns where series i starts and ends in the columns.
func (s *Samples) Bounds(i int) (from, to int) {
	if i > 0 {
		from = int(s.Ends[i-1])
	}
	return from, int(s.Ends[i])
}

func (s *Samples) timesOf(i int) []int64 {
	from, to := s.Bounds(i)
	return s.Times[from:to]
}

func (s *Samples) appendTo(dst []byte) []byte {
	dst = s.appendNames(dst)
	dst = s.appendTimes(dst)
	var from uint32
	for _, to := range s.Ends {
		var previous int64
		for ; from < to; from++ {
			dst = appendNumber(dst, s.Floats[from], &previous)
		}
	}
	return AppendHistograms(dst, s.Histograms)
}

// appendTimes writes each run of series that share their times once, which for a scrape is once in all.
func (s *Samples) appendTimes(dst []byte) []byte {
	var previous int64
	for i := 0; i < len(s.Ends); {
		times := s.timesOf(i)
		run := 1
		if len(times) == 1 {
			run = s.runOfOneTime(i)
		}
		for len(times) > 0 && i+run < len(s.Ends) && slices.Equal(times, s.timesOf(i+run)) {
			run++
		}
		dst = appendCount(appendCount(dst, run), len(times))
		for _, t := range times {
			dst = binary.AppendVarint(dst, t-previous)
			previous = t
		}
		i += run
	}
	return append(dst, 0)
}

// runOfOneTime counts the series in a row that have one sample, at the same time as the first's.
func (s *Samples) runOfOneTime(first int) (run int) {
	start := int(s.Ends[first]) - 1
	ends := s.Ends[first:]
	times := s.Times[start:]
	for run < len(ends) && int(ends[run]) == start+run+1 && times[run] == times[0] {
		run++
	}
	return run
}

// SpanOf returns the times of an encoded batch's samples, without decoding those. From is after To if it has none.
func SpanOf(encoded []byte) Span {
	h, _ := HeaderOf(encoded) // One that cannot be read has nothing after it.
	return h.Span(encoded)
}

// Span is SpanOf for the batch that has the header.
func (h Header) Span(encoded []byte) Span {
	r := codec.NewDecoder(encoded[len(encoded)-h.rest:])
	span := Span{From: Forever, To: Never}
	t := int64(0)
	r.Uvarint64()
	if h.version != firstVersion {
		r.Uvarint64()
	}
	_, _, _ = r.Take(uint64(len(Digest{}))), r.Uvarint64(), r.Bytes()
	for run := r.Count(); run > 0; run = r.Count() {
		for range r.Count() {
			t += r.Varint64()
			span = Span{From: min(span.From, t-1), To: max(span.To, t)}
		}
	}
	return span
}
