package results

import (
	"cmp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/wire/batch"
)

// A Withholding is everything that an answer leaves out. Applying it drops the entries that turn out to concern no result.
type Withholding []coverage.Withheld

// A sieve applies a withholding to one series after another.
type sieve struct {
	index   coverage.Index
	spans   []batch.Span
	sawBare bool // some series has had no labels
}

// spansOf returns the spans at which a series is withheld, by their starts. They last until the next call.
func (s *sieve) spansOf(l labels.Labels) []batch.Span {
	s.sawBare = s.sawBare || l.IsEmpty()
	s.spans = s.spans[:0]
	s.index.Covering(l, func(w coverage.Withheld) { s.spans = append(s.spans, batch.Span{From: w.From - 1, To: w.To}) })
	slices.SortFunc(s.spans, func(a, b batch.Span) int { return cmp.Compare(a.From, b.From) })
	return s.spans
}

// dropIdle keeps the zero of `or on() vector(0)` out of the certificate unless the answer had one.
func (w *Withholding) dropIdle(s *sieve) {
	*w = slices.DeleteFunc(*w, func(one coverage.Withheld) bool { return one.Bare && !s.sawBare })
}

// A Rest is what a withholding has left of an answer.
type Rest uint8

// The rests, from the least.
const (
	Nothing  Rest = iota
	OnlyBare      // a result with no labels, but for a rule's name
	Something
)

// with adds a result that is shown.
func (r Rest) with(l labels.Labels) Rest {
	if r == Nothing && (l.IsEmpty() || l.Len() == 1 && l.Has(model.MetricNameLabel)) {
		return OnlyBare
	}
	return Something
}

// From removes the withheld points from a value on g. The value is nil if it was a scalar.
func (w *Withholding) From(value parser.Value, g engine.Grid) (_ parser.Value, rest Rest) {
	if len(*w) == 0 {
		return value, Something
	}
	s := sieve{index: coverage.NewIndex(*w)}
	defer w.dropIdle(&s)
	switch v := value.(type) {
	case promql.Vector:
		v = slices.DeleteFunc(v, func(sample promql.Sample) bool { return len(s.spansOf(sample.Metric)) > 0 })
		for _, sample := range v[:min(2, len(v))] {
			rest = rest.with(sample.Metric)
		}
		return v, rest
	case promql.Matrix:
		for i := range v {
			spans := s.spansOf(v[i].Metric)
			isWithheld := func(t int64) bool {
				return slices.ContainsFunc(spans, func(span batch.Span) bool { return g.Step == 0 || span.From < t && t <= span.To })
			}
			v[i].Floats = slices.DeleteFunc(v[i].Floats, func(p promql.FPoint) bool { return isWithheld(p.T) })
			v[i].Histograms = slices.DeleteFunc(v[i].Histograms, func(p promql.HPoint) bool { return isWithheld(p.T) })
		}
		v = slices.DeleteFunc(v, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
		for _, series := range v[:min(2, len(v))] {
			rest = rest.with(series.Metric)
		}
		return v, rest
	}
	return nil, Nothing // A scalar cannot leave a group out.
}

// ForCertificate returns it as a certificate lists it.
func (w Withholding) ForCertificate() (list []certificate.Withheld) {
	for _, one := range w {
		names := make(map[string]string, len(one.Pattern))
		for _, l := range one.Pattern {
			names[l.Name] = l.Value
		}
		list = append(list, certificate.Withheld{Labels: names, From: certificate.Seconds(one.From), To: certificate.Seconds(one.To), Coverage: one.Coverage})
	}
	return list
}

// DataBytes is about the most that AppendData writes.
func (p *Points) DataBytes() int {
	size := 64
	for _, s := range p.series {
		size += 32 + len(s.head) + len(s.floats.text) + len(s.histograms.text) + min(len(p.times.text), 3*len(s.floats.text))
	}
	return size
}

// AppendData writes the API's `data` for some of a range query's steps, less what is withheld.
func (p *Points) AppendData(dst []byte, g engine.Grid, withheld *Withholding) (_ []byte, rest Rest) {
	dst = append(slices.Grow(dst, p.DataBytes()), `{"resultType":"matrix","result":[`...)
	first := p.stepAt(g.Start)
	sieve := sieve{index: coverage.NewIndex(*withheld)}
	defer withheld.dropIdle(&sieve)
	for _, s := range p.series {
		spans := sieve.spansOf(s.labels)
		before := len(dst)
		dst = append(dst, s.head...)
		dst = p.appendTrack(dst, `,"values":[`, &s.floats, first, first+g.Len(), spans)
		dst = p.appendTrack(dst, `,"histograms":[`, &s.histograms, first, first+g.Len(), spans)
		if len(dst) == before+len(s.head) {
			dst = dst[:before]
		} else {
			dst, rest = append(dst, "},"...), rest.with(s.labels)
		}
	}
	if rest != Nothing {
		dst = dst[:len(dst)-1]
	}
	return append(dst, "]}"...), rest
}

func (p *Points) appendTrack(dst []byte, opening string, t *track, first, end int, withheld []batch.Span) []byte {
	before := len(dst)
	dst = append(dst, opening...)
	stepsUpTo := func(at int64) int {
		return min(end, engine.Grid{Start: p.grid.Start, End: at, Step: p.grid.Step}.Len())
	}
	for _, span := range withheld {
		dst = t.appendSteps(dst, &p.times, first, stepsUpTo(span.From))
		first = max(first, stepsUpTo(span.To))
	}
	dst = t.appendSteps(dst, &p.times, first, end)
	if len(dst) == before+len(opening) {
		return dst[:before]
	}
	dst[len(dst)-1] = ']'
	return dst
}
